// Connecting to a node.
#pragma once

#include <string>
#include <vector>

#include "client/deadline.h"
#include "os/fd.h"
#include "wire/worker_messages.h"

namespace plasmid {

// What the node said when it was connected to.
struct Greeting {
  os::Fd socket;
  os::Fd store_file;
  wire::Welcome welcome{};
  std::string node;
  std::vector<std::string> peers;
};

// From the items of a Welcome or of Members.
std::vector<std::string> peers_in(std::span<const char> names);

Result<Greeting> greet_node(const std::string& socket_path, Deadline& deadline);

}  // namespace plasmid
