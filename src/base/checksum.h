#pragma once

#include <cstdint>

#include "base/bytes.h"

namespace plasmid {

// XXH3, 64 bits. It catches accidents; it is no defence against a forger.
std::uint64_t checksum_of(Bytes bytes);

}  // namespace plasmid
