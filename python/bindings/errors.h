// From errors as values to the exceptions of plasmid.errors.
#pragma once

#include <fmt/core.h>
#include <nanobind/nanobind.h>

#include <cstddef>
#include <type_traits>
#include <utility>
#include <vector>

#include "plasmid/error.h"

namespace plasmid::python {

namespace nb = nanobind;

nb::object to_exception(const Error& error);

[[noreturn]] void raise(const Error& error, nb::handle results = nb::none());

// Raises what a signal handler raised during the last blocking call, if anything.
void raise_if_interrupted();

template <class T>
T unwrap(Result<T> result) {
  raise_if_interrupted();
  if (!result) raise(result.error());
  if constexpr (!std::is_void_v<T>) return std::move(*result);
}

// Each few hundred new memoryviews would start a collection, which can free none of them.
class CollectorPause {
 public:
  CollectorPause() = default;
  CollectorPause(const CollectorPause&) = delete;
  CollectorPause& operator=(const CollectorPause&) = delete;
  ~CollectorPause() {
    if (was_enabled_) PyGC_Enable();
  }

 private:
  bool was_enabled_ = PyGC_Disable() != 0;
};

// A list of the converted values. If any is an error, raises the first, with that list as its
// `results`.
template <class T, class Convert>
nb::list unwrap_all(std::vector<Result<T>>& results, Convert convert) {
  raise_if_interrupted();
  const CollectorPause pause;
  nb::list list;
  const Error* first = nullptr;
  std::size_t failed = 0;
  for (Result<T>& result : results) {
    list.append(result ? convert(std::move(*result)) : to_exception(result.error()));
    if (!result && failed++ == 0) first = &result.error();
  }
  if (first == nullptr) return list;
  raise({first->code, fmt::format("{} ({} of {} failed)", first->message, failed, results.size())},
        list);
}

}  // namespace plasmid::python
