// How a Worker admits a request, for the files that dispatch its messages.
#pragma once

#include "jobs/jobs.h"
#include "requests/store_full.h"
#include "requests/worker.h"

namespace plasmid {

// A stream that was refused comes again in parts, which must not be refused for the same reason.
inline std::uint32_t account_of(const wire::Message& request) {
  const auto stream = request.as<wire::Stream>();
  return stream && stream->verify != 0 ? wire::Next::kKind : request.kind;
}

template <class Kind, class... Arguments>
bool Worker::start(wire::Tag tag, Arguments&&... arguments) {
  if (requests_.contains(tag)) return false;
  // backlog_of() assumes three bytes of state for each byte of the request. A stream keeps only its
  // refs.
  const std::uint64_t bytes =
      wire::backlog_of(handling_.body.size() / (std::is_same_v<Kind, StreamRequest> ? 3 : 1));
  if (!take_heap_or_refuse(handling_, tag, bytes)) return true;
  auto made = std::make_unique<Kind>(*this, tag, std::forward<Arguments>(arguments)...);
  Request& request = *requests_.emplace(tag, std::move(made)).first->second;
  std::uint64_t& backlog = backlogs_[account_of(handling_)];
  if (const std::optional<Error> objection =
          backlog >= wire::kMostBacklog ? too_much_pending(tools_, backlog) : request.objection()) {
    request.reject(*objection);
    return true;
  }
  request.charge(backlog, bytes);
  request.meter(tools_.meters, handling_);
  request.uses = tools_.jobs->uses().on_request(id_, handling_);
  request.start();
  return true;
}

}  // namespace plasmid
