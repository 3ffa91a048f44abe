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

[[noreturn]] void raise(const Error& error);
// For a listing's error, whose `results` have been converted.
[[noreturn]] void raise(const Error& error, const nb::object& found);

// The errors of a call on many inputs, by place. They become exceptions only if the caller looks at
// its `results`: when a node fails, one event loop may have a million of them to report.
struct Failures {
  std::vector<std::pair<std::size_t, Error>> by_place;
};

// Raises the first failure. `results` has None in the places of all of them.
[[noreturn]] void raise(Failures failures, const nb::list& results);

void bind_errors(nb::module_& module);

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
  Failures failures;
  for (Result<T>& result : results) {
    if (!result) failures.by_place.emplace_back(list.size(), std::move(result.error()));
    list.append(result ? convert(std::move(*result)) : nb::none());
  }
  if (!failures.by_place.empty()) raise(std::move(failures), list);
  return list;
}

}  // namespace plasmid::python
