// The part of a put that asks for more than one copy.
#pragma once

#include <cstdint>
#include <span>

#include "client/session.h"

namespace plasmid {

Result<> check_copies(const Session& session, std::uint32_t copies);

// Asks the owner of new objects to save each on `copies` nodes. An object that cannot be saved so
// is freed, and its ref is replaced by the error.
// REQUIRES: the objects have one owner, which is on this node.
void make_copies(Session& session, std::span<Result<Ref>> made, std::uint32_t copies,
                 Deadline& deadline);

// Frees objects of an owner on this node, and does not wait.
void start_free(Session& session, OwnerId owner, std::span<const std::uint64_t> numbers);

}  // namespace plasmid
