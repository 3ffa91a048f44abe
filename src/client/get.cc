// The calls that read objects: get, stream and adopt. The node's replies give pins, and each pin
// becomes a View that holds it until the View is destroyed.
#include <deque>
#include <numeric>

#include "base/layout.h"
#include "client/client_state.h"
#include "client/session.h"

namespace plasmid {

struct View::State {
  State(std::shared_ptr<Session> of, std::uint64_t at, Bytes all, std::uint64_t object_size)
      : session(std::move(of)), offset(at), stored(all), size(object_size) {}
  State(const State&) = delete;
  State& operator=(const State&) = delete;
  ~State() { session->end_view(offset); }

  std::shared_ptr<Session> session;
  std::uint64_t offset;
  Bytes stored;
  std::uint64_t size;
  os::Mapping own_pages;
  Buffer own_copy;  // Instead, if the process has no mapping to spare.
  MutableBytes writable;
};

namespace {

using Pinned = Result<std::unique_ptr<View::State>>;

Pinned take_pin(const std::shared_ptr<Session>& session, const Ref& ref,
                const wire::Outcome& outcome) {
  if (outcome.failure) return fail(describe(outcome.failure, ref.id));
  const auto stored = session->add_view({outcome.value, Layout(ref.size).stored_size()});
  if (!stored) return fail_for(ref, stored.error());
  return std::make_unique<View::State>(session, outcome.value, *stored, ref.size);
}

View to_view(std::unique_ptr<View::State> state) { return View(std::move(state)); }

std::vector<Pinned> gather(const std::shared_ptr<Session>& session, std::span<const Ref> refs,
                           Deadline& deadline, wire::Tag verify = 0) {
  Call call(*session);
  if (refs.size() == 1 && refs.front().home == session->address()) call.mark_local();
  const auto outcomes = check_count(refs.size()).and_then([&] {
    call.send(wire::Get{.verify = verify}, refs);
    return call.wait_for<wire::Got>(deadline, refs.size());
  });
  if (outcomes) {
    call.keep_pins();
    session->memory().expect_views(refs.size());
  }
  std::vector<Pinned> pinned;
  pinned.reserve(refs.size());
  for (const Ref& ref : refs) {
    pinned.push_back(outcomes ? take_pin(session, ref, (*outcomes)[pinned.size()])
                              : fail_for(ref, outcomes.error()));
  }
  return pinned;
}

// Hashes a pinned copy, and returns true if it is damaged. The node is then asked to check the same
// block, and drops the copy if it agrees.
bool reject_if_damaged(Session& session, const Ref& ref, Pinned& pinned) {
  if (!pinned) return false;
  const Layout layout(ref.size);
  const auto damaged = layout.find_damage((*pinned)->stored, ref.checksum, 0, layout.data_blocks());
  if (!damaged) return false;
  session.ask_for_audit({ref.id, *damaged});
  pinned = fail(describe({ErrorCode::kObjectCorrupt, Cause::kNone, session.address()}, ref.id));
  return true;
}

// Fetches damaged objects again, until they are intact, the node finds no other copy, or the tries
// run out.
std::vector<Pinned> gather_verified(const std::shared_ptr<Session>& session,
                                    std::span<const Ref> refs, Deadline& deadline) {
  constexpr int kMostTries = 8;
  Call verify(*session);
  if (check_count(refs.size())) verify.send(wire::Verify{}, refs);
  std::vector<Pinned> pinned = gather(session, refs, deadline, verify.tag());
  std::vector<std::size_t> places(refs.size());
  std::iota(places.begin(), places.end(), 0);
  for (int tries = 1;; ++tries) {
    std::erase_if(places, [&](auto i) { return !reject_if_damaged(*session, refs[i], pinned[i]); });
    if (places.empty() || tries == kMostTries) return pinned;
    std::vector<Ref> again;
    again.reserve(places.size());
    for (const std::size_t i : places) again.push_back(refs[i]);
    auto place = places.begin();
    for (Pinned& next : gather(session, again, deadline, verify.tag())) {
      pinned[*place++] = std::move(next);
    }
  }
}

}  // namespace

std::vector<Result<View>> Client::get_many(std::span<const Ref> refs, const GetOptions& options) {
  Deadline deadline(options.wait);
  std::vector<Result<View>> views;
  views.reserve(refs.size());
  for (Pinned& pinned : options.verify ? gather_verified(state_->session, refs, deadline)
                                       : gather(state_->session, refs, deadline)) {
    views.push_back(std::move(pinned).map(to_view));
  }
  return views;
}

struct PendingGet::State {
  State(std::shared_ptr<Session> of, std::span<const Ref> objects)
      : session(std::move(of)), call(*session), refs(objects.begin(), objects.end()) {}

  std::shared_ptr<Session> session;
  Call call;
  std::vector<Ref> refs;  // Until their views have been given.
};

PendingGet::PendingGet(std::unique_ptr<State> state) : state_(std::move(state)) {}
PendingGet::PendingGet(PendingGet&&) noexcept = default;
PendingGet& PendingGet::operator=(PendingGet&&) noexcept = default;
PendingGet::~PendingGet() = default;

Result<std::vector<Result<View>>> PendingGet::wait(const Wait& wait) {
  std::vector<Result<View>> views;
  if (state_->refs.empty()) return views;
  Deadline deadline(wait);
  const auto outcomes = state_->call.wait_for<wire::Got>(deadline, state_->refs.size());
  if (!outcomes) return fail_for(state_->refs.front(), outcomes.error());
  state_->call.keep_pins();
  for (const Ref& ref : std::exchange(state_->refs, {})) {
    views.push_back(take_pin(state_->session, ref, (*outcomes)[views.size()]).map(to_view));
  }
  return views;
}

Result<PendingGet> Client::start_get(std::span<const Ref> refs) {
  if (auto allowed = check_count(refs.size()); !allowed) return fail(allowed.error());
  auto gather = std::make_unique<PendingGet::State>(state_->session, refs);
  if (!refs.empty()) gather->call.send(wire::Get{}, refs);
  return PendingGet(std::move(gather));
}

// `source` pins the bytes until the node has given them their second id.
Result<Ref> Client::adopt(const Ref& ref, const Wait& wait) {
  Session& session = *state_->session;
  Deadline deadline(wait);
  const Pinned source = std::move(gather(state_->session, std::span(&ref, 1), deadline).front());
  if (!source) return fail(source.error());
  Ref mine{.size = ref.size, .checksum = ref.checksum, .home = session.address()};
  session.issue(std::span(&mine, 1));
  Call call(session);
  call.send(wire::Adopt{0, (*source)->offset, mine});
  const auto done = call.wait_for<wire::Done>(deadline, 1);
  if (done && !done->front().failure) return mine;
  session.abandon(std::span(&mine.id.number, 1));
  return done ? fail(describe(done->front().failure, ref.id)) : fail_for(ref, done.error());
}

Result<View> Client::get(const Ref& ref, const GetOptions& options) {
  return std::move(get_many(std::span(&ref, 1), options).front());
}

View::View(std::unique_ptr<State> state) : state_(std::move(state)) {}
View::View(View&&) noexcept = default;
View& View::operator=(View&&) noexcept = default;
View::~View() = default;

Bytes View::bytes() const { return state_->stored.first(state_->size); }

View View::clone() const {
  const State& view = *state_;
  auto twin = std::make_unique<State>(view.session, view.offset, view.stored, view.size);
  view.session->memory().share_view(view.offset);
  return View(std::move(twin));
}

Result<MutableBytes> View::copy_on_write() {
  State& view = *state_;
  if (view.writable.size() == view.size) return view.writable;
  if (auto usable = view.session->check_usable(); !usable) return fail(usable.error());
  if (!os::Mapping::can_spare_one()) {
    view.own_copy.resize(view.size + kGranule);
    const auto address = reinterpret_cast<std::uintptr_t>(view.own_copy.data());
    view.writable = MutableBytes(view.own_copy).subspan(-address % kGranule, view.size);
    copy_bytes(bytes(), view.writable);
    return view.writable;
  }
  return view.session->memory()
      .map_copy_on_write({view.offset, view.size}, view.own_pages)
      .map([&](MutableBytes bytes) { return view.writable = bytes; });
}

struct Stream::State {
  State(std::shared_ptr<Session> of, std::span<const Ref> objects)
      : session(std::move(of)), call(*session), refs(objects.begin(), objects.end()) {}
  State(const State&) = delete;
  State& operator=(const State&) = delete;
  ~State() {
    if (received < refs.size()) call.cancel();
  }

  Result<> receive(const Wait& wait);

  std::shared_ptr<Session> session;
  Call call;
  std::vector<Ref> refs;
  std::size_t received = 0;
  bool is_asking = true;
  std::deque<Item> ready;
};

// Asks for more only when the caller has taken all that came, which bounds what the node pins for
// this stream.
Result<> Stream::State::receive(const Wait& wait) {
  if (!std::exchange(is_asking, true)) call.send(wire::Next{});
  Deadline deadline(wait);
  const auto items = call.wait_for<wire::Streamed>(deadline, std::nullopt);
  if (!items) return fail(items.error());
  call.keep_pins();
  is_asking = false;
  for (const auto& [index, outcome] : *items) {
    const Ref& ref = refs.at(index);
    ready.push_back({ref, take_pin(session, ref, outcome).map(to_view)});
  }
  received += items->size();
  return {};
}

Stream::Stream(std::unique_ptr<State> state) : state_(std::move(state)) {}
Stream::Stream(Stream&&) noexcept = default;
Stream& Stream::operator=(Stream&&) noexcept = default;
Stream::~Stream() = default;

Result<std::optional<Stream::Item>> Stream::next(const Wait& wait) {
  State& stream = *state_;
  while (stream.ready.empty()) {
    if (stream.received == stream.refs.size()) return std::nullopt;
    if (auto received = stream.receive(wait); !received) return fail(received.error());
  }
  Item item = std::move(stream.ready.front());
  stream.ready.pop_front();
  return item;
}

Result<Stream> Client::stream(std::span<const Ref> refs) {
  if (auto allowed = check_count(refs.size()); !allowed) return fail(allowed.error());
  if (auto usable = state_->session->check_usable(); !usable) return fail(usable.error());
  auto stream = std::make_unique<Stream::State>(state_->session, refs);
  if (!refs.empty()) stream->call.send(wire::Stream{}, refs);
  return Stream(std::move(stream));
}

}  // namespace plasmid
