// What the system knows about the user at the other end of a socket.
#pragma once

#include <sys/socket.h>
#include <sys/types.h>

namespace plasmid::os {

// Whether that process still runs as that user, and is this one's child or in its session. No
// process can join a session that it was not started in.
bool was_started_here(const ucred& process);

}  // namespace plasmid::os
