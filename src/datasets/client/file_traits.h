// What a file of a master copy may have, and the node's copy cannot.
#pragma once

#include <sys/stat.h>

#include <filesystem>

namespace plasmid {

// Whether it matters to a reader which group the file has.
inline bool depends_on_group(unsigned mode) { return ((mode >> 3) & 05) != (mode & 05); }

// A put has no owner, group or access list, so what not everybody may read becomes private.
// It follows a link.
unsigned mode_in_put(const std::filesystem::path& path, unsigned mode);

// These two do not follow a link, and err towards yes.
// Whether more than its mode says who may use it.
bool has_access_list(const std::filesystem::path& path);
// Whether it has that, or another extended attribute that tools read or that a copy would inherit.
bool has_attributes(const std::filesystem::path& path);

// Whether some process is known to write the file, or to have a record lock on it. A file server
// counts every lock as one. REQUIRES: this runs apart, since it opens the file.
bool is_in_use(const std::filesystem::path& path, bool is_local);

}  // namespace plasmid
