// What lies behind a Client. Its methods are spread over the files of this directory, by subject.
#pragma once

#include <atomic>
#include <memory>
#include <string>

#include "client/names.h"
#include "client/session.h"
#include "plasmid/client.h"

namespace plasmid {

struct Client::State {
  explicit State(std::shared_ptr<Session> opened) : session(std::move(opened)) {}

  std::shared_ptr<Session> session;

  std::atomic<std::uint64_t> unthrottled = 0;  // The backlog of the pushes since the last Throttle.

  Names names{session->node(), session->address()};
};

// The error of a whole request, for one of its objects.
inline tl::unexpected<Error> fail_for(const Ref& ref, const Error& error) {
  return fail(error.code, "object " + ref.id.to_string() + ": " + error.message);
}

inline Result<> check_count(std::size_t objects) {
  if (objects <= wire::kMostObjects) return {};
  return fail(
      ErrorCode::kInvalidArgument,
      "one call takes at most " + std::to_string(wire::kMostObjects) + " refs; split it up");
}

}  // namespace plasmid
