// Who may read a file of a master copy. The node's copy has another owner and group, and no access
// list. All of these follow a link.
#pragma once

#include <sys/stat.h>

#include <filesystem>

namespace plasmid {

// Whether it matters to a reader which group the file has.
inline bool depends_on_group(unsigned mode) { return ((mode >> 3) & 05) != (mode & 05); }

// Whether more than its mode says who may use it. It errs towards yes.
bool has_access_list(const std::filesystem::path& path);
// Whether everybody may read it, by its mode and its access list.
bool is_public(const std::filesystem::path& path, unsigned mode);

}  // namespace plasmid
