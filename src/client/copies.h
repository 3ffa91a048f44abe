#pragma once

#include <cstdint>
#include <span>

#include "client/session.h"

namespace plasmid {

Result<> check_copies(const Session& session, std::uint32_t copies);

// Has their owner save new objects on `copies` nodes. One that it cannot is freed, and its ref
// gives way to the error. REQUIRES: they have one owner, which is on this node.
void make_copies(Session& session, std::span<Result<Ref>> made, std::uint32_t copies,
                 Deadline& deadline);

// Frees objects of an owner on this node, and does not wait.
void start_free(Session& session, OwnerId owner, std::span<const std::uint64_t> numbers);

}  // namespace plasmid
