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

}  // namespace

Result<Ref> Client::put(Bytes buffer, const PutOptions& options) {
  if (buffer.size() <= wire::Put::kLargest && options.copies == 1 && !options.key &&
      options.keys.empty() && !Saving::of(options).is_in_job()) {
    if (auto result = put_in_one_trip(*state_->session, buffer, options.wait)) return *result;
  }
  return std::move(put_many(std::span(&buffer, 1), options).front());
}

}  // namespace plasmid
