// Objects that the caller writes in place: create, and the seal.
//
// A direct read, a GPU or a network card goes on writing to the pages that it was given, whatever
// is mapped at their addresses since, and Linux does not tell which those are. So no page that the
// program has had stays in the object. A huge page can leave the store only as a whole, so a draft
// is in the store only for its whole huge pages, and the rest of it is scratch memory.
#include <fmt/core.h>

#include <algorithm>
#include <memory>

#include "base/layout.h"
#include "client/client_state.h"
#include "client/keys.h"
#include "client/put/new_objects.h"
#include "client/put/object_writer.h"
#include "os/fibers.h"
#include "os/process.h"
#include "os/wall_clock.h"

namespace plasmid {

struct Draft::State {
  State(std::shared_ptr<Session> of, std::uint64_t object_size, const PutOptions& options)
      : session(std::move(of)),
        size(object_size),
        saving(Saving::of(options)),
        naming{.job = options.job, .key = options.key, .keys = options.keys},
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
    booking.reset();
  }

  std::unique_ptr<NewObjects> new_object() const {
    return std::make_unique<NewObjects>(
        *session, std::vector<Ref>{{.size = size, .home = session->address()}}, saving);
  }

  Extent pages() const { return {offset, Layout(size).footprint()}; }

  Result<std::uint64_t> take_room(Deadline& deadline);
  Result<std::uint64_t> end_writing(const Wait& wait);
  Result<std::optional<std::uint64_t>> ask_for_second_room(const Wait& wait) const;
  Result<> copy_scratch_in() const;
  Result<> move_to_new_pages(const Wait& wait) const;
  Result<> renew(Extent part, const Wait& wait) const;

  std::shared_ptr<Session> session;
  std::uint64_t size;
  Saving saving;
  PutOptions naming;
  std::optional<Call> booking;  // Of the room for all its copies, if it has several.
  std::unique_ptr<NewObjects> object;
  std::uint64_t offset = 0;
  Extent shared{};  // The part of the store that `mapping` has, if any.
  os::Mapping mapping;
};

// Gives the offset. Two drafts that each took their own node's room first could wait for each other
// to make room for their further copies.
Result<std::uint64_t> Draft::State::take_room(Deadline& deadline) {
  using enum wire::Scatter::Booking;
  const std::array shares{
      wire::HomeShare{.home = session->address(), .bytes = Layout(size).footprint()}};
  wire::Scatter call{.tag = 0,
                     .copies = saving.copies,
                     .connected_at_ns = session->connected_at_ns(),
                     .began_at_ns = os::wall_clock_ns(),
                     .job = saving.job,
                     .largest = shares.front().bytes,
                     .is_for_draft = 1};
  if (saving.copies > 1) booking.emplace(*session);
  for (call.booking = kIfLarge;; call.booking = call.booking == kIfLarge ? kAlways : kNever) {
    if (booking) booking->send(call, shares);
    object->ask_for_room(os::page_size(), booking ? booking->tag() : 0);
    const auto room = object->wait_for_room(deadline);
    if (!room) return fail(room.error());
    if (!room->front().failure) return room->front().value;
    if (!booking || call.booking == kNever) return fail(not_sent(room->front().failure));
    if (booking->is_settled()) {
      if (const auto answer = booking->wait(deadline); !answer) return fail(answer.error());
    }
    object = new_object();
  }
}

// Gives the checksum. The buffer is cut off before the hash, since another thread may still be
// writing to it.
Result<std::uint64_t> Draft::State::end_writing(const Wait& wait) {
  const auto ended = fail(ErrorCode::kNodeUnreachable,
                          "the connection that made this draft has ended, or is another process's");
  if (session->is_inherited()) return ended;
  StoreMemory& memory = session->memory();
  const auto second_room = ask_for_second_room(wait);
  if (!second_room || *second_room) {
    ObjectWriter writer(memory);
    Result<std::uint64_t> sum = second_room.and_then([&](const auto& room) {
      const std::array<Bytes, 1> whole{mapping.bytes().first(size)};
      const std::uint64_t checksum = writer.add({room.value(), size}, whole);
      return writer.finish().map([=] { return checksum; });
    });
    if (!memory.end_draft(mapping)) return ended;
    return sum;
  }
  check(shared.length > 0, "a draft that is all scratch is copied as a put is");
  const Result<> copied = copy_scratch_in();
  if (!memory.end_draft(mapping)) return ended;
  return copied.and_then([&] { return move_to_new_pages(wait); }).and_then([&] {
    return memory.hash_draft(offset, size);
  });
}

// A large draft is best copied as a put is, on many threads and into pages that are there already.
// The node replaces the draft's own pages afterwards.
Result<std::optional<std::uint64_t>> Draft::State::ask_for_second_room(const Wait& wait) const {
  if (shared.length == 0) return offset;  // The program has had no page of its first.
  if (shared.length < 8 * wire::Renew::kSlice) return std::nullopt;
  Deadline deadline(wait);
  while (true) {
    object->call().send(wire::Renew{0, shared});
    const auto outcomes = object->call().wait_for<wire::Done>(deadline, 1);
    if (!outcomes) return fail(outcomes.error());
    const auto [room, failure] = outcomes->front();
    if (failure.code != ErrorCode::kTimeout) return failure ? std::nullopt : std::optional(room);
  }
}

Result<> Draft::State::copy_scratch_in() const {
  StoreMemory& memory = session->memory();
  const Bytes bytes = mapping.bytes().first(size);
  return memory.write(offset, bytes.first(shared.offset - offset)).and_then([&] {
    return memory.write(shared.end(), bytes.subspan(shared.end() - offset));
  });
}

// A few slices at a time and in the same room, so that the seal neither waits for room nor doubles
// the draft's memory. The caller's timeout is for waits, and does not bound the copying.
Result<> Draft::State::move_to_new_pages(const Wait& wait) const {
  constexpr std::uint64_t kSlice = wire::Renew::kSlice;
  const std::uint64_t threads = std::clamp<std::uint64_t>(
      std::min(shared.length / (16 * kSlice), os::usable_cores() - 1), 1, wire::Renew::kMostSlices);
  const auto kept = os::Mapping::unlimited_scratch(std::min(shared.length, threads * kSlice));
  if (!kept) return fail(kept.error());
  StoreMemory& memory = session->memory();
  const Wait untimed{.interrupted = wait.interrupted, .before_waiting = wait.before_waiting};
  Deadline copying(untimed);
  for (std::uint64_t at = shared.offset; at < shared.end(); at += kept->bytes().size()) {
    if (copying.check()) return fail(gave_up(ErrorCode::kCancelled, session->node()));
    const MutableBytes bytes =
        kept->bytes().first(std::min(kept->bytes().size(), shared.end() - at));
    const auto for_each_slice = [&](auto copy) {
      std::vector<Result<>> results(round_up(bytes.size(), kSlice) / kSlice);
      os::for_each_in_parallel(results.size(), results.size() - 1, [&](std::size_t index) {
        const MutableBytes rest = bytes.subspan(index * kSlice);
        results[index] =
            (memory.*copy)(at + (index * kSlice), rest.first(std::min(rest.size(), kSlice)));
      });
      return *std::ranges::min_element(results, {},
                                       [](const Result<>& each) { return each.has_value(); });
    };
    Result<> moved = for_each_slice(&StoreMemory::read)
                         .and_then([&] { return renew({at, bytes.size()}, wait); })
                         .and_then([&] { return for_each_slice(&StoreMemory::write_mapped); });
    if (!moved) return moved;
  }
  return {};
}

// The node replaces the pages, so that they are charged to its cgroup. It refuses while that has no
// room for them beside old ones that are still held, or if /dev/shm has filled up meanwhile.
Result<> Draft::State::renew(Extent part, const Wait& wait) const {
  constexpr Duration kRetryAfter = std::chrono::milliseconds(20);
  Deadline deadline(wait);
  Call& call = object->call();
  for (Duration waited{}; waited < session->timeout(); waited += kRetryAfter) {
    call.send(wire::Renew{0, part});
    const auto outcomes = call.wait_for<wire::Done>(deadline, 1);
    if (!outcomes) return fail(outcomes.error());
    if (!outcomes->front().failure) return {};
    if (const auto ended = deadline.check()) return fail(gave_up(*ended, session->node()));
    os::sleep_until(os::now() + kRetryAfter);
  }
  return fail(
      ErrorCode::kSystem,
      fmt::format("cannot seal the draft: {} has no memory for its new pages; if the buffer is "
                  "registered with a device or io_uring, unregister it before the seal",
                  session->node()));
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
    make_copies(session, made, draft.saving, deadline);
    unclaimed.claim(made);
    draft.booking.reset();
    attach_keys(draft.session, draft.naming, made, deadline);
    return made.front();
  });
  draft.object.reset();
  draft.booking.reset();
  return saved;
}

Result<Draft> Client::create(std::uint64_t size, const PutOptions& options) {
  const auto session = state_->session(options.wait);
  const Result<> possible =
      check_options(*session, options).and_then([&] { return check_keys(options, 1); });
  if (!possible) return fail(possible.error());
  auto draft = std::make_unique<Draft::State>(session, size, options);
  Deadline deadline(options.wait);
  const auto offset = draft->take_room(deadline);
  if (!offset) return fail(offset.error());
  draft->offset = *offset;
  StoreMemory& memory = session->memory();
  // If the store had room for the bytes but not for whole pages, all of the draft is scratch.
  if (*offset % os::page_size() == 0) draft->shared = memory.huge_pages_of({*offset, size});
  return memory.clear_pages(draft->shared)
      .and_then([&] { return memory.map_draft(draft->pages(), draft->shared, draft->mapping); })
      .map([&] { return Draft(std::move(draft)); });
}

}  // namespace plasmid
