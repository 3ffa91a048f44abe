// The calls that read objects: get, stream and adopt. The node's replies give pins, and each pin
// becomes a View that holds it until the View is destroyed.
#include <deque>

#include "client/client_state.h"
#include "client/get/getter.h"
#include "client/get/stream_call.h"
#include "client/put/new_objects.h"
#include "client/session.h"

namespace plasmid {
namespace {

constexpr std::size_t kRefsInPart = 1024;
constexpr int kMostAdoptions = 64;  // Each may find that another reader has met new damage.

View to_view(std::unique_ptr<View::State> state) { return View(std::move(state)); }

std::vector<Result<View>> to_views(std::vector<Pinned> all) {
  std::vector<Result<View>> views;
  views.reserve(all.size());
  for (Pinned& pinned : all) views.push_back(std::move(pinned).map(to_view));
  return views;
}

std::vector<Pinned> gather(const std::shared_ptr<Session>& session, std::span<const Ref> refs,
                           Deadline& deadline, bool verify) {
  if (const auto allowed = check_readable(refs); !allowed) {
    std::vector<Pinned> refused;
    refused.reserve(refs.size());
    for (const Ref& ref : refs) refused.emplace_back(fail_for(ref, allowed.error()));
    return refused;
  }
  Getter getter(session, refs, verify);
  return getter.take(getter.wait(deadline));
}

struct Adopted {
  Ref ref;
  Failure failure;
};

// `source` pins the bytes until the node has given them their second id.
Result<Adopted> try_to_adopt(const std::shared_ptr<Session>& session, const Ref& ref,
                             const Saving& saving, bool waits_for_room, Unclaimed& unclaimed,
                             Deadline& deadline) {
  using enum Getter::Purpose;
  if (const Result<> readable = check_readable(ref); !readable) return fail(readable.error());
  Getter getter(session, std::span(&ref, 1), true, waits_for_room ? kAdoptOnceThereIsRoom : kAdopt);
  const Pinned source = std::move(getter.take(getter.wait(deadline)).front());
  if (!source) return fail(source.error());
  Ref mine{.size = ref.size, .checksum = ref.checksum, .home = session->address()};
  if (saving.is_in_job()) {
    const Result<> named = name_in_job(*session, std::span(&mine, 1), saving, deadline);
    if (!named) return fail_for(ref, named.error());
    unclaimed.add(std::span(&mine, 1));
  } else {
    session->issue(std::span(&mine, 1));
  }
  Call call(*session);
  call.send(wire::Adopt{0, (*source)->offset, mine, waits_for_room ? 1U : 0U});
  const auto done = call.wait_for<wire::Done>(deadline, 1);
  // First, or the node could save the object just after it has been told to drop it.
  if (!done) call.cancel();
  if (!done || done->front().failure) abandon(*session, std::span(&mine.id, 1));
  if (!done) return fail_for(ref, done.error());
  return Adopted{mine, done->front().failure};
}

Result<Ref> adopt_here(const std::shared_ptr<Session>& session, const Ref& ref,
                       const Saving& saving, Unclaimed& unclaimed, Deadline& deadline) {
  bool waits_for_room = false;  // Not at first, since that also waits for spilling.
  for (int tries = 1;; ++tries) {
    const Result<Adopted> adopted =
        try_to_adopt(session, ref, saving, waits_for_room, unclaimed, deadline);
    if (!adopted) return fail(adopted.error());
    const Failure& failure = adopted->failure;
    if (!failure) return adopted->ref;
    const bool lacks_room = failure.cause == Cause::kNoRoom;
    if (tries == kMostAdoptions || (!lacks_room && failure.code != ErrorCode::kObjectCorrupt)) {
      return fail(saving.describe(failure, ref.id));
    }
    waits_for_room = waits_for_room || lacks_room;
  }
}

}  // namespace

std::vector<Result<View>> Client::get_many(std::span<const Ref> refs, const GetOptions& options) {
  Deadline deadline(options.wait);
  return to_views(gather(state_->session(options.wait), refs, deadline, options.verify));
}

struct PendingGet::State {
  std::vector<Ref> refs;
  std::optional<Getter> getter;  // Until the views have been given.
};

PendingGet::PendingGet(std::unique_ptr<State> state) : state_(std::move(state)) {}
PendingGet::PendingGet(PendingGet&&) noexcept = default;
PendingGet& PendingGet::operator=(PendingGet&&) noexcept = default;
PendingGet::~PendingGet() = default;

Result<std::vector<Result<View>>> PendingGet::wait(const Wait& wait) {
  std::optional<Getter>& getter = state_->getter;
  if (!getter) return {};
  Deadline deadline(wait);
  const Result<> waited = getter->wait(deadline);
  if (!waited) return fail_for(state_->refs.front(), waited.error());
  std::vector<Result<View>> views = to_views(getter->take(waited));
  getter.reset();
  return views;
}

Result<PendingGet> Client::start_get(std::span<const Ref> refs, bool verify) {
  if (auto allowed = check_readable(refs); !allowed) return fail(allowed.error());
  auto gather = std::make_unique<PendingGet::State>();
  gather->refs.assign(refs.begin(), refs.end());
  if (!refs.empty()) gather->getter.emplace(state_->session(), gather->refs, verify);
  return PendingGet(std::move(gather));
}

Result<Ref> Client::adopt(const Ref& ref, const Wait& wait) {
  const auto session = state_->session(wait);
  Deadline deadline(wait);
  Unclaimed none(*session);
  return adopt_here(session, ref, {}, none, deadline);
}

Result<Ref> Client::adopt_into(const Job& job, const Ref& ref, const Wait& wait) {
  const auto session = state_->session(wait);
  if (const auto valid = check_options(*session, {.job = job}); !valid) return fail(valid.error());
  Deadline deadline(wait);
  Unclaimed unclaimed(*session);
  const Saving saving = Saving::of({.job = job});
  Result<Ref> made = adopt_here(session, ref, saving, unclaimed, deadline);
  make_copies(*session, std::span(&made, 1), saving, deadline);
  unclaimed.claim(std::span(&made, 1));
  return made;
}

Result<View> Client::get(const Ref& ref, const GetOptions& options) {
  return std::move(get_many(std::span(&ref, 1), options).front());
}

View::View(std::unique_ptr<State> state) : state_(std::move(state)) {}
View::View(View&&) noexcept = default;
View& View::operator=(View&&) noexcept = default;
View::~View() = default;

Bytes View::bytes() const { return state_->stored.subspan(state_->start, state_->size); }

View View::clone() const { return slice(0, state_->size); }

View View::slice(std::uint64_t offset, std::uint64_t length) const {
  const State& view = *state_;
  offset = std::min(offset, view.size);
  auto twin = std::make_unique<State>(view.session, view.offset, view.stored,
                                      std::min(length, view.size - offset));
  twin->start = view.start + offset;
  twin->private_bytes = view.private_bytes;
  if (!view.private_bytes) view.session->memory().share_view(view.offset);
  return View(std::move(twin));
}

bool View::can_share_pages() const {
  return !state_->private_bytes && state_->session->check_usable() && os::Mapping::can_spare_one();
}

Result<MutableBytes> View::copy_on_write() {
  State& view = *state_;
  if (view.writable.size() == view.size) return view.writable;
  if (can_share_pages()) {
    Result<MutableBytes> mapped = view.session->memory().map_copy_on_write(
        {view.offset + view.start, view.size}, view.own_pages);
    if (mapped) return view.writable = *mapped;
    if (Error& error = mapped.error(); error.code != ErrorCode::kNodeUnreachable) {
      error.message +=
          ". A copy-on-write mapping counts in full against `ulimit -v`, `ulimit -d` and strict "
          "overcommit";
      return mapped;
    }
  }
  // A view outlasts its connection, and with it the means to map the store's file again.
  view.own_copy.resize(view.size + kGranule);
  const auto address = reinterpret_cast<std::uintptr_t>(view.own_copy.data());
  view.writable = MutableBytes(view.own_copy).subspan(-address % kGranule, view.size);
  copy_bytes(bytes(), view.writable);
  return view.writable;
}

struct Stream::State {
  State(std::shared_ptr<Session> of, std::span<const Ref> objects)
      : session(std::move(of)), refs(objects.begin(), objects.end()) {}
  State(const State&) = delete;
  State& operator=(const State&) = delete;

  using Arrived = StreamCall::Arrived;

  void start_watch() { watch.emplace(*session).send(wire::Verify{}, one_of_each_kind(refs)); }
  void ask_for_part(std::size_t most);
  Result<> receive(Deadline& deadline);
  void take(std::span<const wire::IndexedOutcome> items);
  bool take_view();
  void look_for_failures(Deadline& deadline);
  Result<> check_next(Deadline& deadline);
  Result<> copy_from_disk(Arrived& failure, Deadline& deadline);
  Item yield(Arrived arrived);

  std::shared_ptr<Session> session;
  std::vector<Ref> refs;
  // A wire::Verify, so that neither a later part nor a damaged copy starts a new timeout.
  std::optional<Call> watch;
  bool is_in_parts = false;
  std::optional<HeapWait> heap_wait;  // Since the node first refused the part.
  std::unique_ptr<StreamCall> call;
  std::size_t end = 0;       // Of the part of `refs` that `call` names.
  std::size_t received = 0;  // Objects that `call` has let go of, as views or as failures.
  enum class Asking : std::uint8_t { kNothing, kFailures, kAnything } asking = Asking::kAnything;
  bool verify = true;
  std::optional<Arrived> ready;
  std::deque<Arrived> failed;          // These go first, since an error has a deadline.
  std::optional<SpilledCopy> spilled;  // Of the first that has failed.
  std::optional<Getter> checking;      // Has the pin of the one that is ready.
};

void Stream::State::ask_for_part(std::size_t most) {
  end = std::min(received + most, refs.size());
  const auto part = std::span<const Ref>(refs).subspan(received, end - received);
  asking = Asking::kAnything;
  call = std::make_unique<StreamCall>(session, part);
  // Only a part names the Verify, since the node then charges it to the allowance for parts.
  call->send(wire::Stream{.verify = is_in_parts && watch ? watch->tag() : 0}, part);
}

// Asks for more only when the caller has taken all that came, which bounds what the node pins for
// this stream.
Result<> Stream::State::receive(Deadline& deadline) {
  if (received == end) ask_for_part(kRefsInPart);
  if (asking == Asking::kNothing) call->send(wire::Next{});
  if (asking == Asking::kFailures) call->amend(wire::Widen{});
  asking = Asking::kAnything;
  const auto items = call->wait_for<wire::Streamed>(deadline, std::nullopt);
  if (!items && items.error().code == ErrorCode::kStoreFull && !is_in_parts) {
    // The node cannot keep so many refs. To wait until other streams end could be to wait for ever.
    is_in_parts = true;
    start_watch();  // The node may have refused an earlier one too.
    ask_for_part(kRefsInPart);
    return {};
  }
  if (!items && watch && call->is_rejected_for_now()) {
    // Other streams may have filled the heap by reading ahead.
    if (!heap_wait) heap_wait.emplace(os::now());
    if (heap_wait->may_go_on(*session, *call, *watch)) {
      if (Result<> paused = heap_wait->pause(*session, deadline); !paused) return paused;
      if (watch->is_settled()) start_watch();
      ask_for_part(kRefsInPart);
      return {};
    }
  }
  if (!items && call->tag() == 0)
    end = received;  // It was never sent, so the next step asks again.
  if (!items) return fail(items.error());
  heap_wait.reset();
  take(*items);
  return {};
}

void Stream::State::take(std::span<const wire::IndexedOutcome> items) {
  asking = Asking::kNothing;
  for (Arrived& failure : call->keep_views(items)) {
    failed.push_back(std::move(failure));
    ++received;
  }
}

// Makes one view `ready`, unless a failure goes first. That view can no longer be recalled.
bool Stream::State::take_view() {
  if (ready || !call || !failed.empty()) return ready.has_value();
  if (std::optional<Arrived> next = call->take_view()) {
    ready.emplace(std::move(*next));
    ++received;
  }
  return ready.has_value();
}

// Never waits. If the connection has ended, receive() says so once the views at hand are used up.
void Stream::State::look_for_failures(Deadline& deadline) {
  if (asking == Asking::kFailures && call->is_settled()) {
    if (const auto items = call->wait_for<wire::Streamed>(deadline, std::nullopt)) take(*items);
  }
  if (asking != Asking::kNothing || !failed.empty()) return;
  const std::size_t at_hand = call->views_at_hand();
  if (at_hand == 0 || received + at_hand == end) return;
  call->send(wire::NextFailures{});
  asking = Asking::kFailures;
}

// An object is checked as late as can be, just before the caller gets it. If the node refuses to
// get a damaged one again, that is the object's error, and the stream goes on.
Result<> Stream::State::check_next(Deadline& deadline) {
  Arrived& next = *ready;
  if (!checking)
    checking.emplace(session, next.ref, std::move(next.pinned), watch ? watch->tag() : 0);
  Result<> waited = checking->wait(deadline);
  if (!waited && waited.error().code != ErrorCode::kStoreFull) return waited;
  next.pinned = std::move(checking->take(waited).front());
  checking.reset();
  return {};
}

Result<> Stream::State::copy_from_disk(Arrived& failure, Deadline& deadline) {
  if (failure.pinned.error().code != ErrorCode::kStoreFull) return {};
  if (!spilled) spilled.emplace(session, failure.ref, watch ? watch->tag() : 0);
  Pinned copy = spilled->wait(deadline);
  const ErrorCode code = copy ? ErrorCode{} : copy.error().code;
  if (code == ErrorCode::kTimeout || code == ErrorCode::kCancelled) return fail(copy.error());
  spilled.reset();
  if (!copy || *copy != nullptr) failure.pinned = std::move(copy);
  return {};
}

// The node need not go on probing for a stream that has ended, however long its caller keeps it.
Stream::Item Stream::State::yield(Arrived arrived) {
  if (received == refs.size() && !ready && failed.empty()) {
    watch.reset();
    call.reset();
  }
  return {arrived.ref, std::move(arrived.pinned).map(to_view)};
}

Stream::Stream(std::unique_ptr<State> state) : state_(std::move(state)) {}
Stream::Stream(Stream&&) noexcept = default;
Stream& Stream::operator=(Stream&&) noexcept = default;
Stream::~Stream() = default;

Result<std::optional<Stream::Item>> Stream::next(const Wait& wait) {
  State& stream = *state_;
  Deadline deadline(wait);
  while (!stream.take_view() && stream.failed.empty()) {
    if (stream.received == stream.refs.size()) return std::nullopt;
    if (auto received = stream.receive(deadline); !received) return fail(received.error());
  }
  stream.look_for_failures(deadline);
  if (!stream.failed.empty()) {
    if (auto copied = stream.copy_from_disk(stream.failed.front(), deadline); !copied)
      return fail(copied.error());
    State::Arrived failure = std::move(stream.failed.front());
    stream.failed.pop_front();
    return stream.yield(std::move(failure));
  }
  if (auto checked = stream.verify ? stream.check_next(deadline) : Result<>(); !checked) {
    return fail(checked.error());
  }
  State::Arrived next = std::move(*stream.ready);
  stream.ready.reset();
  return stream.yield(std::move(next));
}

Result<Stream> Client::stream(std::span<const Ref> refs, bool verify, const Wait& to_reconnect) {
  const auto session = state_->session(to_reconnect);
  if (auto allowed = check_readable(refs); !allowed) return fail(allowed.error());
  if (auto usable = session->check_usable(); !usable) return fail(usable.error());
  auto stream = std::make_unique<Stream::State>(session, refs);
  stream->verify = verify;
  if (!refs.empty() && verify) stream->start_watch();
  if (!refs.empty()) stream->ask_for_part(refs.size());
  return Stream(std::move(stream));
}

}  // namespace plasmid
