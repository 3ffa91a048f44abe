// The put of one buffer, which takes one round trip if the object is small and the worker's own.
#include "base/layout.h"
#include "client/client_state.h"
#include "client/put/new_objects.h"

namespace plasmid {
namespace {

// Returns nothing if the node declines. The caller then uses Allocate and Seal, which can wait for
// memory, and whose errors say who holds it.
std::optional<Result<Ref>> put_in_one_trip(Session& session, Bytes buffer, const Wait& wait) {
  // No payload is queued for a node that is not reading.
  if (session.is_inherited() || session.has_unsent()) return std::nullopt;
  Deadline deadline(wait);
  const Buffer still(buffer.begin(), buffer.end());  // Another thread may be changing the buffer.
  Ref ref{.size = still.size(), .checksum = checksum_of(still), .home = session.address()};
  session.issue(std::span(&ref, 1));
  Call call(session);
  call.mark_local();
  call.send(wire::Put{0, ref}, still);
  const auto outcomes = call.wait_for<wire::Done>(deadline, std::nullopt);
  if (outcomes && !outcomes->empty() && !outcomes->front().failure) return ref;
  session.abandon(std::span(&ref.id.number, 1));
  if (outcomes) return std::nullopt;
  return fail(outcomes.error());
}

// The same, after a trip for its number. The node then also ends the put, if it can at once.
std::optional<Result<Ref>> put_in_two_trips(Session& session, Bytes buffer,
                                            const PutOptions& options) {
  if (session.is_inherited() || session.has_unsent() || !check_options(session, options))
    return std::nullopt;
  const Saving saving = Saving::of(options);
  Deadline deadline(options.wait);
  const Buffer still(buffer.begin(), buffer.end());
  Ref ref{.size = still.size(), .checksum = checksum_of(still), .home = session.address()};
  if (const Result<> named = name_in_job(session, std::span(&ref, 1), saving, deadline); !named)
    return fail(named.error());
  Unclaimed unclaimed(session);
  unclaimed.add(std::span(&ref, 1));
  Call call(session);
  if (copies_of(ref.id.owner) == 1) call.mark_local();
  call.send(wire::Put{0, ref}, still);
  const auto outcomes = call.wait_for<wire::Done>(deadline, std::nullopt);
  if (!outcomes) return fail(outcomes.error());
  if (outcomes->empty()) return std::nullopt;
  if (const Failure& failure = outcomes->front().failure) {
    // The node has waited for other nodes, and the other way would wait as long again.
    if (failure.code != ErrorCode::kNodeUnreachable) return std::nullopt;
    return fail(saving.describe(failure, ref.id));
  }
  std::array made{Result<Ref>(ref)};
  if (outcomes->front().value != wire::Put::kHasAllCopies) {
    make_copies(session, made, saving, deadline);
  } else if (outcomes->front().failure.node != Address{}) {
    made[0]->set_second(outcomes->front().failure.node);
  }
  unclaimed.claim(made);
  return made[0];
}

}  // namespace

Result<Ref> Client::put(Bytes buffer, const PutOptions& options) {
  if (buffer.size() <= wire::Put::kLargest && !options.key && options.keys.empty()) {
    std::optional<Result<Ref>> result;
    if (options.job || options.detached) {
      result = put_in_two_trips(*state_->session(options.wait), buffer, options);
    } else if (options.copies == 1) {
      result = put_in_one_trip(*state_->session(options.wait), buffer, options.wait);
    }
    if (result) return *result;
  }
  return std::move(put_many(std::span(&buffer, 1), options).front());
}

}  // namespace plasmid
