// The flag of `chattr +i`. Unlike a mode it binds root too: nobody can change, rename or remove the
// file, or the entries of the directory. Only CAP_LINUX_IMMUTABLE sets or clears it, and tmpfs has
// it from Linux 6.0 on.
#pragma once

#include <filesystem>

namespace plasmid::os {

// False, with errno, if it fails. A flag that is already as wanted is left, and so is the ctime.
bool set_immutable(int file, bool is_immutable);
// It does not follow a link.
bool set_immutable(const std::filesystem::path& path, bool is_immutable);

}  // namespace plasmid::os
