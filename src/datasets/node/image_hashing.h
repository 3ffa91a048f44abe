// The checksums of a dataset's image. A large one is hashed on several threads.
#pragma once

#include <cstdint>

#include "base/bytes.h"

namespace plasmid {

// As add_checksums().
std::uint64_t hash_image(MutableBytes stored, std::uint64_t size);
bool is_image_intact(Bytes stored, std::uint64_t size, std::uint64_t checksum);

}  // namespace plasmid
