// Compares a file with bytes in memory.
#pragma once

#include <filesystem>

#include "base/bytes.h"

namespace plasmid::os {

// True also if the file cannot be read. But a lack of descriptors proves nothing against a copy,
// which may be the last, so it is waited out.
bool file_differs(const std::filesystem::path& path, Bytes bytes);

}  // namespace plasmid::os
