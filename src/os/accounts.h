// What the system knows about the user of a file, or at the other end of a socket.
#pragma once

#include <sys/socket.h>
#include <sys/types.h>

#include <filesystem>
#include <optional>
#include <string>

#include "os/fd.h"

namespace plasmid::os {

// Whether that process still runs as that user, and is this one's child or in its session. No
// process can join a session that it was not started in.
bool was_started_here(const ucred& process);

// A user namespace shows all the users that it does not map under one id, which thus names nobody
// in particular.
bool stands_for_many_users(uid_t user);
// The same may be true of this group.
gid_t overflow_group();

// Of a regular file, a directory or a socket that this user owns and may read, though his id may
// stand for many.
std::optional<ino_t> inode_if_own(const std::filesystem::path& path);

// Connects to a socket whose user a namespace hides, if its file is this user's. It connects
// through the very file that it has checked, so nothing can take that file's place in between.
Fd connect_if_own(const std::string& path);

}  // namespace plasmid::os
