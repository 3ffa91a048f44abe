// Tells whether files are still in use. An unlinked file keeps its pages for as long as any process
// has it open or mapped.
#pragma once

#include <cstdint>
#include <filesystem>

namespace plasmid::os {

// Whether the files under `directory` that are open or mapped anywhere add up to over `bytes`.
// REQUIRES: they belong to this user. Others count as closed.
bool has_open_files(const std::filesystem::path& directory, std::uint64_t bytes);

}  // namespace plasmid::os
