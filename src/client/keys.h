// The step that follows a put with keys, once its copies are confirmed.
#pragma once

#include <memory>
#include <span>

#include "client/session.h"

namespace plasmid {

// Whether the options have no keys, or good ones for that many objects.
Result<> check_keys(const PutOptions& options, std::size_t objects);

// Writes the keys of the objects that were made. Each result becomes what its key names, or an
// error. From here on, the caller frees none of them. REQUIRES: check_keys()
void attach_keys(const std::shared_ptr<Session>& session, const PutOptions& options,
                 std::span<Result<Ref>> made, Deadline& deadline);

}  // namespace plasmid
