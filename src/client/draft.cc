// Objects that the caller writes in place: create, and the seal.
#include <algorithm>
#include <memory>

#include "base/layout.h"
#include "client/client_state.h"
#include "client/new_objects.h"
#include "client/object_writer.h"
#include "os/direct_io.h"

namespace plasmid {

struct Draft::State {
  State(std::shared_ptr<Session> of, std::uint64_t object_size, const PutOptions& options)
      : session(std::move(of)),
        size(object_size),
        copies(options.copies),
        is_detached(options.detached),
        object(new_object()) {}
  State(const State&) = delete;
  State& operator=(const State&) = delete;
  ~State() { discard(); }

  // The draft's pages are unmapped first, because the node may then give them to another object.
  void discard() {
    if (session->is_inherited()) {
      mapping.forget();
    } else {
      session->memory().end_draft(mapping);
    }
    object.reset();
  }

  std::unique_ptr<NewObjects> new_object() const {
    return std::make_unique<NewObjects>(
        *session, std::vector<Ref>{{.size = size, .home = session->address()}}, is_detached);
  }

  Extent pages() const { return {offset, Layout(size).footprint()}; }

  Result<std::uint64_t> take_room_at_once(NewObjects& other, Deadline& deadline,
                                          Error refusal) const;
  Result<std::uint64_t> end_writing(const Wait& wait);
  std::optional<Result<std::uint64_t>> move_to_other_pages(const Wait& wait);
  Result<std::uint64_t> move_through_own_memory(Deadline& deadline);
  Result<std::uint64_t> copy_to(std::uint64_t to, Bytes bytes) const;

  std::shared_ptr<Session> session;
  std::uint64_t size;
  std::uint32_t copies;
  bool is_detached;
  std::unique_ptr<NewObjects> object;
  std::uint64_t offset = 0;
  os::DirectIoWatch direct_io;
  os::Mapping mapping;
  bool is_in_place = true;  // Otherwise `mapping` is scratch memory, which the seal copies.
};

// Gives the offset, or `refusal` if the room would have to be waited for.
Result<std::uint64_t> Draft::State::take_room_at_once(NewObjects& other, Deadline& deadline,
                                                      Error refusal) const {
  other.ask_for_room();
  Call sync(*session);
  sync.send(wire::Sync{});
  if (const auto synced = sync.wait_for<wire::Done>(deadline, 1); !synced) {
    return fail(synced.error());
  }
  if (other.would_wait()) return fail(std::move(refusal));
  return other.wait_for_room(deadline).map([](auto offsets) { return offsets.front().value; });
}

// Gives the checksum. The buffer is cut off before the hash, since another thread may still be
// writing to it.
Result<std::uint64_t> Draft::State::end_writing(const Wait& wait) {
  const auto ended = fail(ErrorCode::kNodeUnreachable,
                          "the connection that made this draft has ended, or is another process's");
  if (session->is_inherited()) return ended;
  StoreMemory& memory = session->memory();
  const Result<> copied =
      is_in_place ? Result<>() : memory.write(offset, mapping.bytes().first(size));
  if (!memory.end_draft(mapping)) return ended;
  if (is_in_place && size > 0 && direct_io.may_have_pinned_pages()) {
    if (auto moved = move_to_other_pages(wait)) return std::move(*moved);
  }
  return copied.and_then([&] { return memory.hash_draft(offset, size); });
}

// A device cannot be cut off from the draft's pages, so the object gets others, and the node
// replaces these as it does any dropped draft's. Gives the checksum, or nothing if there is no room
// for the copy and no proof that it is needed: a seal must not fail on a mere suspicion.
std::optional<Result<std::uint64_t>> Draft::State::move_to_other_pages(const Wait& wait) {
  Deadline deadline(wait);
  std::unique_ptr<NewObjects> other = new_object();
  Result<std::uint64_t> to = take_room_at_once(*other, deadline, {ErrorCode::kStoreFull, ""});
  if (!to && to.error().code == ErrorCode::kStoreFull) {
    other.reset();
    if (!os::is_registered_with_a_ring(mapping.bytes())) return std::nullopt;
    return move_through_own_memory(deadline);
  }
  if (!to) return to;
  Result<std::uint64_t> sum = session->memory().map_for_writing(pages()).and_then(
      [&](const os::Mapping& from) { return copy_to(*to, from.bytes().first(size)); });
  object = std::move(other);
  return sum;
}

// Gives up the draft's room first, and then waits for room as a put does.
Result<std::uint64_t> Draft::State::move_through_own_memory(Deadline& deadline) {
  const Result<os::Mapping> kept = os::Mapping::scratch(size);
  if (!kept) return fail(kept.error());
  const Result<> copied = session->memory().map_for_writing(pages()).map(
      [&](const os::Mapping& from) { copy_bytes(from.bytes().first(size), kept->bytes()); });
  if (!copied) return fail(copied.error());
  object = new_object();
  object->ask_for_room();
  const auto offsets = object->wait_for_room(deadline);
  if (offsets) return copy_to(offsets->front().value, kept->bytes().first(size));
  if (offsets.error().code != ErrorCode::kStoreFull) return fail(offsets.error());
  return fail(ErrorCode::kStoreFull,
              "a draft that is registered with io_uring must be copied, so unregister it before "
              "the seal: " +
                  offsets.error().message);
}

// Gives the checksum.
Result<std::uint64_t> Draft::State::copy_to(std::uint64_t to, Bytes bytes) const {
  ObjectWriter writer(session->memory());
  const std::uint64_t sum = writer.add(to, bytes);
  return writer.finish().map([&] { return sum; });
}

Draft::Draft(std::unique_ptr<State> state) : state_(std::move(state)) {}
Draft::Draft(Draft&&) noexcept = default;
Draft& Draft::operator=(Draft&&) noexcept = default;
Draft::~Draft() = default;

std::span<std::byte> Draft::buffer() const {
  const MutableBytes mapped = state_->mapping.bytes();
  return mapped.first(std::min(state_->size, mapped.size()));
}

void Draft::discard() { state_->discard(); }

Result<Ref> Draft::seal(const Wait& wait) {
  State& draft = *state_;
  if (!draft.object) {
    return fail(ErrorCode::kInvalidArgument, "this draft has already been sealed or discarded");
  }
  Session& session = *draft.session;
  Result<Ref> saved = draft.end_writing(wait).and_then([&](std::uint64_t sum) {
    Deadline deadline(wait);
    draft.object->refs().front().checksum = sum;
    Unclaimed unclaimed(session);
    draft.object->seal(unclaimed);
    std::vector<Result<Ref>> made = draft.object->wait_until_saved(deadline);
    make_copies(session, made, draft.copies, deadline);
    unclaimed.claim(made);
    return made.front();
  });
  draft.object.reset();
  return saved;
}

Result<Draft> Client::create(std::uint64_t size, const PutOptions& options) {
  if (auto possible = check_copies(*state_->session, options.copies); !possible)
    return fail(possible.error());
  auto draft = std::make_unique<Draft::State>(state_->session, size, options);
  NewObjects& object = *draft->object;
  Deadline deadline(options.wait);
  object.ask_for_room(os::page_size());
  auto offset = object.wait_for_room(deadline).map([](auto all) { return all.front().value; });
  if (!offset && offset.error().code == ErrorCode::kStoreFull) {
    // A page that a draft shared would let its program change a sealed object. So if the store has
    // room for the bytes but not for whole pages, the draft is written elsewhere.
    draft->is_in_place = false;
    draft->object = draft->new_object();
    offset = draft->take_room_at_once(*draft->object, deadline, offset.error());
  }
  if (!offset) return fail(offset.error());
  draft->offset = *offset;
  const Extent pages = draft->pages();
  return state_->session->memory().map_draft(pages, draft->is_in_place, draft->mapping).map([&] {
    return Draft(std::move(draft));
  });
}

}  // namespace plasmid
