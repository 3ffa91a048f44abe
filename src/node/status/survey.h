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
  bool is_seed = false;            // It is from --join.
  bool is_expected = true;         // Or else only the view knows of it.
  wire::Standing standing = wire::Standing::kUp;
};

struct Answer {
  std::string report;
  std::string failure;  // Why there is no report.
  Duration took{};
  bool is_mismatch = false;  // A node is there, and its options or this one's have to change.
};

// Blocks for some seconds if nodes are silent. Gives an answer for each member.
std::vector<Answer> survey(std::span<const Member> members, const wire::Keyring& keyring,
                           const std::stop_token& stop);

// Whether a node of this cluster answers under that name. Blocks for no longer than a survey.
// REQUIRES: this node does not listen yet.
bool has_namesake(const Address& name, const wire::Keyring& keyring, Duration patience);

// The other end. It never blocks, and keeps nothing.
void answer_visitor(int socket, Connection& connection, std::string_view report);

}  // namespace plasmid::status
