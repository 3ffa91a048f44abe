// What the system knows about the user of a file, or at the other end of a socket.
#pragma once

#include <sys/socket.h>
#include <sys/types.h>

namespace plasmid::os {

// Whether that process still runs as that user, and is this one's child or in its session. No
// process can join a session that it was not started in.
bool was_started_here(const ucred& process);

// A user namespace shows all the users that it does not map under one id, which thus names nobody
// in particular.
bool stands_for_many_users(uid_t user);

// Whether that process runs as this one's user, though their ids may stand for many.
bool is_same_user(const ucred& process);

}  // namespace plasmid::os
