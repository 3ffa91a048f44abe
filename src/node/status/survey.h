// Asks every node of the cluster for its report, each on a brief connection of its own to the
// node's ordinary port. So it needs nothing but the members and the secret, queues behind no
// payload, and changes nothing that any node believes about another.
#pragma once

#include <optional>
#include <span>
#include <stop_token>
#include <string>
#include <vector>

#include "base/time.h"
#include "node/peers/connection.h"
#include "wire/worker_messages.h"

namespace plasmid::status {

// A node as people name it.
struct Member {
  std::string name;
  std::optional<Address> address;  // None if its host was not found.
  wire::Standing standing = wire::Standing::kUp;
};

struct Answer {
  std::string report;
  std::string failure;  // Why there is no report.
  Duration took{};
  bool is_mismatch = false;  // A node is there, and its options or this one's have to change.
  bool is_occupied = false;  // Something took the dial, and is no newcomer to this cluster.
};

// Blocks for some seconds if nodes are silent. Gives an answer for each member.
std::vector<Answer> survey(std::span<const Member> members, const wire::Keyring& keyring,
                           const std::stop_token& stop);

// The other end. It never blocks, and keeps nothing.
void answer_visitor(int socket, Connection& connection, std::string_view report);

}  // namespace plasmid::status
