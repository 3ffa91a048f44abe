#pragma once

#include <string_view>

namespace plasmid::os {

// Tells systemd "READY=1" or the like, if it started this process and is listening. This is one
// datagram (see sd_notify(3)), for which libsystemd would bring five libraries into every node.
void notify_supervisor(std::string_view state);

}  // namespace plasmid::os
