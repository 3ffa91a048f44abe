// What the calls that make objects share.
#pragma once

#include <nanobind/nanobind.h>

#include <cstdint>
#include <utility>
#include <vector>

#include "bindings/bindings.h"
#include "bindings/buffers.h"
#include "plasmid/client.h"

namespace plasmid::python {

// A number out of range becomes one that the client refuses, with the range.
inline std::uint32_t to_copies(std::int64_t copies) {
  return std::in_range<std::uint32_t>(copies) ? static_cast<std::uint32_t>(copies) : 0;
}

inline std::uint64_t to_draft_size(std::int64_t size) {
  if (size < 0) raise({ErrorCode::kInvalidArgument, fmt::format("size {} is negative", size)});
  return size;
}

std::string to_key(nb::handle key, const char* what = "key");

// The keywords of a put. Making one needs the GIL, and using it does not.
class PutKeywords {
 public:
  PutKeywords(std::int64_t copies, bool detached, nb::handle job, nb::handle key);
  PutKeywords(std::int64_t copies, bool detached, nb::handle job, nb::handle keys,
              std::size_t objects);

  PutOptions with(const Wait& wait) const { return {wait, copies_, detached_, job_, {}, keys_}; }
  Lifetime lifetime() const {
    if (!keys_.empty()) return Lifetime::kKeyed;
    return detached_ || job_ ? Lifetime::kDetached : Lifetime::kScoped;
  }

 private:
  std::uint32_t copies_;
  bool detached_;
  std::optional<Job> job_;
  std::vector<std::string> keys_;
};

// Every object made reaches the caller and its scope, as a value or in an error's `results`, or is
// freed, or has a key.
Ref hand_over(Client& client, Result<Ref> made, Lifetime lifetime);
nb::list hand_over(Client& client, std::vector<Result<Ref>> made, Lifetime lifetime);

}  // namespace plasmid::python
