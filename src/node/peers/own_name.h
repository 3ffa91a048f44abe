// Finds the name by which other nodes know this one. Refs carry that name, so two nodes that share
// it take each other's objects for their own dead ones. Where the evidence does not single out one
// address, the node therefore refuses to start instead of guessing.
#pragma once

#include <span>
#include <string>
#include <string_view>

#include "node/status/survey.h"

namespace plasmid {

// Resolves the HOST:PORT of `option`, in which HOST may be a network interface of this machine.
// `members` are the addresses in --join.
Result<status::Member> resolve_own(std::string_view option, const std::string& text,
                                   std::span<const status::Member> members);

// The name of a node that listens at `listening`, which may be a wildcard, and has no --advertise.
Result<status::Member> name_for(const status::Member& listening,
                                std::span<const status::Member> members);

// Such as a machine's own host name, which Debian resolves to 127.0.1.1.
bool only_seems_public(const status::Member& member);

}  // namespace plasmid
