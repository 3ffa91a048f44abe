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

}  // namespace plasmid::os
