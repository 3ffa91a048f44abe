// Saving one object from several buffers.
#include "client/client_state.h"
#include "client/copies.h"
#include "client/new_objects.h"
#include "client/object_writer.h"

namespace plasmid {

Result<Ref> Client::put_joined(std::span<const Bytes> parts, const PutOptions& options) {
  Session& session = *state_->session;
  if (auto possible = check_copies(session, options.copies); !possible) {
    return fail(possible.error());
  }
  std::uint64_t size = 0;
  for (const Bytes part : parts) size += part.size();

  Deadline deadline(options.wait);
  NewObjects object(session, {{.size = size, .home = session.address()}}, options.detached);
  object.ask_for_room();
  const auto offsets = object.wait_for_room(deadline);
  if (!offsets) return fail(offsets.error());
  ObjectWriter writer(session.memory());
  object.refs().front().checksum = writer.add_joined(offsets->front().value, size, parts);
  if (auto written = writer.finish(); !written) return fail(written.error());
  object.seal();
  Result<Ref> saved = std::move(object.wait_until_saved(deadline).front());
  make_copies(session, std::span(&saved, 1), options.copies, deadline);
  return saved;
}

}  // namespace plasmid
