// Making a node safe to stop.
#include <fmt/core.h>

#include <algorithm>
#include <limits>
#include <thread>

#include "client/call.h"
#include "client/client_state.h"

namespace plasmid {
namespace {

using std::chrono::microseconds;
using std::chrono::milliseconds;

Result<wire::Undrained> set_draining(Session& session, bool draining, Deadline& deadline) {
  Call call(session);
  call.send(wire::Drain{0, draining ? 1U : 0U});
  return call.wait_for<wire::Undrained>(deadline);
}

// An owner that has ended meanwhile owns nothing.
Result<Owned> take_census(Session& session, OwnerId owner, Deadline& deadline) {
  Call call(session);
  call.send(wire::AskCensus{{owner, session.address()}});
  const Result<wire::Message> reply = call.wait(deadline);
  if (!reply) return fail(reply.error());
  Owned owned{.owner = owner, .detached = owner == session.resident()};
  if (const auto census = reply->as<wire::Census>()) {
    owned.objects = census->objects;
    owned.bytes = census->bytes;
    owned.refs.assign(census->items.begin(), census->items.end());
    std::ranges::sort(owned.refs);
    return owned;
  }
  return call.wait_for<wire::Done>(deadline, 1).map([&](auto done) {
    owned.silent = done[0].failure.cause != Cause::kEnded;
    return owned;
  });
}

Result<std::vector<Owned>> survey(Session& session, Deadline& deadline) {
  Call call(session);
  call.send(wire::AskOwners{});
  const auto owners = call.wait_for<wire::Owners>(deadline, std::nullopt);
  if (!owners) return fail(owners.error());
  std::vector<Owned> all;
  for (const OwnerId owner : *owners) {
    Result<Owned> owned = take_census(session, owner, deadline);
    if (!owned) return fail(owned.error());
    if (owned->objects > 0 || owned->silent) all.push_back(std::move(*owned));
  }
  return all;
}

Result<> check_nothing_would_die(Session& session, Deadline& deadline) {
  const Result<std::vector<Owned>> owners = survey(session, deadline);
  if (!owners) return fail(owners.error());
  if (owners->empty()) return {};
  return fail(
      ErrorCode::kInvalidArgument,
      fmt::format("objects would die with their owners on {}; free them, or force the drain",
                  session.node()));
}

// A worker may put something between the first look and the start, so there is a second.
Result<> start_unless_objects_would_die(Session& session, Deadline& deadline) {
  if (auto safe = check_nothing_would_die(session, deadline); !safe) return safe;
  if (auto started = set_draining(session, true, deadline); !started) return fail(started.error());
  Result<> safe = check_nothing_would_die(session, deadline);
  if (!safe) std::ignore = set_draining(session, false, deadline);
  return safe;
}

// Each round names all that remains, so many objects get longer to move in.
Result<> pause(const Session& session, std::uint64_t objects, Deadline& deadline) {
  const Time until = os::now() + milliseconds(20) + microseconds(2) * objects;
  while (os::now() < until) {
    std::this_thread::sleep_until(std::min(until, deadline.wake_at()));
    if (const auto ended = deadline.check()) return fail(gave_up(*ended, session.node()));
  }
  return {};
}

}  // namespace

Result<std::vector<Owned>> Client::owned_here(const Wait& wait) {
  Deadline deadline(wait);
  return survey(*state_->session, deadline);
}

Result<> Client::drain(const DrainOptions& options) {
  Session& session = *state_->session;
  Deadline deadline(options.wait);
  if (!options.force) {
    if (auto started = start_unless_objects_would_die(session, deadline); !started) return started;
  }
  std::uint64_t fewest = std::numeric_limits<std::uint64_t>::max();
  for (Time last_gain = os::now();;) {
    Result<wire::Undrained> remaining = set_draining(session, true, deadline);
    if (!remaining) return fail(remaining.error());
    const auto counters = stats(options.wait);
    if (!counters) return fail(counters.error());
    remaining->objects += counters->at("dataset_primaries");
    if (remaining->objects == 0) return {};
    if (std::exchange(fewest, remaining->objects) > remaining->objects) last_gain = os::now();
    if (os::now() - last_gain > options.patience) {
      return fail(ErrorCode::kTimeout,
                  fmt::format("{} primaries have not left {}: their owner is silent, or too "
                              "few other nodes in its --peers are up and have room",
                              remaining->objects, session.node()));
    }
    if (auto paused = pause(session, remaining->objects, deadline); !paused) return paused;
  }
}

Result<> Client::resume(const Wait& wait) {
  Deadline deadline(wait);
  return set_draining(*state_->session, false, deadline).map([](const wire::Undrained&) {});
}

}  // namespace plasmid
