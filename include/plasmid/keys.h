// Keys name a job's objects, so that tasks can find their data with no ref to carry.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <string>

#include "plasmid/ref.h"

namespace plasmid {

// A key is UTF-8 text with no NUL, of one to this many bytes.
inline constexpr std::size_t kLongestKey = 1024;

// Kept beside the ref, for the writer's own use. That of a put is zero.
using KeyTag = std::array<std::uint64_t, 2>;

struct Keyed {
  std::string key;
  Ref ref;
  KeyTag tag{};
};

// For Client::write_keys.
struct KeyWrite {
  std::string key;
  Ref ref;
  KeyTag tag{};
  ObjectId replaces{};  // If the key names this object, that is freed, and the key written anew.
};

}  // namespace plasmid
