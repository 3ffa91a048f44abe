// Gets of ranges. The ranges of one object are joined where they touch, and make one request.
#include <fmt/core.h>

#include <deque>

#include "base/ranges.h"
#include "client/client_state.h"
#include "client/get/getter.h"
#include "os/fibers.h"

namespace plasmid {
namespace {

constexpr std::uint64_t kCheapestGap = 128;  // A grant and its answer take about as many bytes.
constexpr std::uint64_t kHashedBetweenPolls = 8 * kMiB;
constexpr int kMostDamagedCopies = 8;
constexpr Duration kLeastRangePause = std::chrono::milliseconds(10);

// What a call wants of one object.
class ObjectRanges {
 public:
  ObjectRanges(const std::shared_ptr<Session>& session, const Ref& ref)
      : session_(session), ref_(ref) {}

  const Ref& ref() const { return ref_; }
  std::uint64_t bytes() const { return bytes_; }
  bool is_whole() const { return bytes_ == ref_.size; }

  wire::ClaimedRanges claim() const {
    RangePacker packer;
    for (const Extent range : ranges_) packer.place(range);
    return {ref_, is_whole() ? 0 : packer.size()};
  }

  // REQUIRES: ranges are added in the order of their offsets.
  void add(Extent range) {
    // An empty range takes a byte, so that it fails as any read of that object would.
    if (range.length == 0 && ref_.size > 0) range = {std::min(range.offset, ref_.size - 1), 1};
    if (ranges_.empty() || range.offset > ranges_.back().end() + kCheapestGap)
      ranges_.push_back({range.offset, 0});
    Extent& last = ranges_.back();
    const std::uint64_t more = range.end() - std::min(range.end(), last.end());
    last.length += more;
    bytes_ += more;
  }

  void ask(wire::Tag watch, std::uint64_t bytes_of_call, bool is_last = true) {
    request_ = {0, watch, bytes_of_call, ref_};
    Call& call = call_.emplace(*session_);
    call.throttle();
    if (ref_.home == session_->address()) call.mark_local();
    if (!is_last) call.mark_unhurried();
    call.send(request_, ranges_);
  }

  void finish(bool verify, Deadline& deadline) {
    for (int tries = 1;; ++tries) {
      pinned_ = receive(deadline);
      call_.reset();
      if (!pinned_ || !verify || !places_.empty() || (*pinned_)->private_bytes) return;
      const Result<> sound = check(deadline);
      if (sound) return;
      pinned_ = fail(sound.error());
      if (sound.error().code != ErrorCode::kObjectCorrupt || tries == kMostDamagedCopies) return;
      ask(request_.verify, bytes_);
    }
  }
  void set_whole(Pinned pinned) { pinned_ = std::move(pinned); }

  // REQUIRES: it has finished, and the range was added.
  Result<View> view_of(Extent range) {
    if (!pinned_) return fail(pinned_.error());
    if (!all_) all_.emplace(std::move(*pinned_));
    if (places_.empty()) return all_->slice(range.offset, range.length);
    const auto joined = std::ranges::upper_bound(ranges_, range.offset, {}, &Extent::offset) - 1;
    return all_->slice(places_[joined - ranges_.begin()] + range.offset - joined->offset,
                       range.length);
  }

 private:
  Pinned receive(Deadline& deadline) {
    auto got = call_->wait_for<wire::Got>(deadline, std::nullopt);
    if (got && got->empty()) {
      call_->send(wire::Get{.verify = request_.verify}, std::span(&ref_, 1));
      got = call_->wait_for<wire::Got>(deadline, 1);
    }
    if (!got && got.error().code == ErrorCode::kStoreFull) {
      Pinned copy = SpilledCopy(session_, ref_, request_.verify).wait(deadline);
      if (!copy || *copy != nullptr) return copy;
    }
    if (!got) return fail_for(ref_, got.error());
    call_->keep_pins();
    if ((got->front().value & wire::Got::kOnlyRanges) == 0)
      return take_pin(session_, ref_, got->front());
    RangePacker packer;
    for (const Extent range : ranges_) places_.push_back(packer.place(range));
    return take_pin(session_, {.id = ref_.id, .size = packer.size()}, got->front());
  }

  // Hashes the blocks that the ranges touch, in this node's own copy. The node drops that if it
  // agrees that it is damaged.
  Result<> check(Deadline& deadline) {
    const Layout layout(ref_.size);
    const View::State& view = **pinned_;
    std::optional<std::uint32_t> damaged = layout.audit(view.stored, ref_.checksum, layout.root());
    std::uint64_t checked = layout.is_small() ? ref_.size : 0;  // Up to here.
    std::uint64_t polled = 0;
    for (const Extent range : ranges_) {
      while (!damaged && checked < range.end()) {
        const auto block =
            static_cast<std::uint32_t>(std::max(checked, range.offset) / layout.block_size());
        if (!layout.is_intact(view.stored, ref_.checksum, block)) damaged = block;
        checked = layout.extent(block).end();
        if (checked - polled < kHashedBetweenPolls) continue;
        // The pages would count as this process's memory, although it may never read them.
        session_->memory().drop_resident({view.offset + polled, checked - polled});
        polled = checked;
        if (deadline.check() == ErrorCode::kCancelled)
          return fail_for(ref_, gave_up(ErrorCode::kCancelled, session_->node()));
      }
    }
    if (!damaged) return {};
    session_->ask_for_audit({ref_.id, *damaged});
    return fail(describe({ErrorCode::kObjectCorrupt, Cause::kNone, session_->address()}, ref_.id));
  }

  const std::shared_ptr<Session>& session_;
  const Ref& ref_;
  std::vector<Extent> ranges_;
  std::uint64_t bytes_ = 0;
  wire::GetRange request_{};
  std::optional<Call> call_;
  Pinned pinned_;
  std::vector<std::uint64_t> places_;  // Of `ranges_`, unless the pin is of the whole object.
  std::optional<View> all_;
};

Result<Extent> extent_of(const RefRange& wanted) {
  if (const Result<> readable = check_readable(wanted.ref); !readable)
    return fail(readable.error());
  const auto& [ref, range] = wanted;
  const std::uint64_t size = std::min(ref.size, Layout::kLargestObject);
  if (range.offset <= size && range.length.value_or(0) <= size - range.offset)
    return Extent{range.offset, range.length.value_or(size - range.offset)};
  const std::string length = range.length ? fmt::format(" with length {}", *range.length) : "";
  return fail_for(ref, {ErrorCode::kInvalidArgument,
                        fmt::format("offset {}{} goes past its end: it has {} bytes", range.offset,
                                    length, size)});
}

// Has the node watch the objects' homes and owners under the tag of `watch`, and waits until it
// holds the room for all. Like a get, it waits here if the node lacks only the heap of other calls.
Result<> claim_room(Session& session, std::span<ObjectRanges* const> objects,
                    std::optional<Call>& watch, Deadline& deadline) {
  std::vector<Ref> refs;
  std::vector<wire::ClaimedRanges> items;
  for (const ObjectRanges* object : objects) {
    refs.push_back(object->ref());
    items.push_back(object->claim());
  }
  for (const Time began = os::now();;) {
    if (!watch || watch->is_settled()) {
      watch.emplace(session).mark_unhurried();
      watch->send(wire::Verify{}, one_of_each_kind(refs));
    }
    if (items.size() == 1 || session.protocol() < wire::kChecksSince) return {};
    Call call(session);
    call.throttle();
    call.mark_local();
    call.send(wire::ClaimRanges{0, watch->tag()}, items);
    const auto done = call.wait_for<wire::Done>(deadline, 0);
    if (done) return {};
    const Duration waited = os::now() - began;
    if (!call.is_rejected_for_now() || waited >= session.timeout() / 2) return fail(done.error());
    deadline.before_sleeping();
    os::sleep_until(std::min(os::now() + kLeastRangePause + (waited / 8), deadline.wake_at()));
    if (const auto ended = deadline.check()) return fail(gave_up(*ended, session.node()));
  }
}

// The last resort of a call that has got StoreFull: see SpilledCopy. The objects that it has copied
// leave `objects`. False if there are none.
bool copy_the_stranded(const std::shared_ptr<Session>& session, std::vector<ObjectRanges*>& objects,
                       wire::Tag watch, Deadline& deadline) {
  std::uint64_t bytes = 0;
  for (const ObjectRanges* object : objects) bytes += object->bytes();
  if (bytes > session->capacity()) return false;
  for (ObjectRanges*& object : objects) {
    Pinned copy = SpilledCopy(session, object->ref(), watch).wait(deadline);
    if (copy && *copy == nullptr) continue;
    std::exchange(object, nullptr)->set_whole(std::move(copy));
  }
  return std::erase(objects, nullptr) > 0;
}

// An object that is wanted whole is an ordinary get, which is cached and may join a swarm.
void fetch_ranges(const std::shared_ptr<Session>& session, std::vector<ObjectRanges*> objects,
                  const GetOptions& options) {
  Deadline deadline(options.wait);
  std::optional<Call> watch;
  while (!std::ranges::all_of(objects, &ObjectRanges::is_whole)) {
    const Result<> claimed = claim_room(*session, objects, watch, deadline);
    if (claimed) break;
    if (claimed.error().code == ErrorCode::kStoreFull &&
        copy_the_stranded(session, objects, watch->tag(), deadline)) {
      continue;
    }
    for (ObjectRanges* object : objects)
      object->set_whole(fail_for(object->ref(), claimed.error()));
    return;
  }
  std::vector<Ref> whole;
  std::uint64_t bytes = 0;
  for (const ObjectRanges* object : objects) {
    if (object->is_whole()) whole.push_back(object->ref());
    bytes += object->bytes();
  }
  Getter getter(session, whole, options.verify, Getter::Purpose::kRead, watch ? &*watch : nullptr);
  for (std::size_t left = objects.size() - whole.size(); ObjectRanges * object : objects) {
    if (!object->is_whole()) object->ask(watch.value().tag(), bytes, --left == 0);
  }
  std::vector<Pinned> pinned = getter.take(getter.wait(deadline));
  for (auto next = pinned.begin(); ObjectRanges * object : objects) {
    object->is_whole() ? object->set_whole(std::move(*next++))
                       : object->finish(options.verify, deadline);
  }
}

}  // namespace

std::vector<Result<View>> Client::get_ranges(std::span<const RefRange> ranges,
                                             const GetOptions& options) {
  const auto session = state_->session(options.wait);
  std::vector<Result<View>> views;
  views.reserve(ranges.size());
  const Result<> allowed = check_count(ranges.size());
  std::vector<Result<Extent>> extents;
  std::vector<std::size_t> order;
  for (const RefRange& wanted : ranges) {
    extents.push_back(allowed ? extent_of(wanted) : fail(allowed.error()));
    if (extents.back()) order.push_back(extents.size() - 1);
  }
  std::ranges::sort(order, {},
                    [&](std::size_t i) { return std::tie(ranges[i].ref, extents[i]->offset); });
  std::deque<ObjectRanges> objects;
  std::vector<ObjectRanges*> object_of(ranges.size());
  for (const std::size_t i : order) {
    if (objects.empty() || objects.back().ref() != ranges[i].ref)
      objects.emplace_back(session, ranges[i].ref);
    objects.back().add(*extents[i]);
    object_of[i] = &objects.back();
  }
  std::vector<ObjectRanges*> all;
  all.reserve(objects.size());
  for (ObjectRanges& object : objects) all.push_back(&object);
  fetch_ranges(session, std::move(all), options);
  for (std::size_t i = 0; i < ranges.size(); ++i)
    views.push_back(
        extents[i].and_then([&](Extent range) { return object_of[i]->view_of(range); }));
  return views;
}

Result<View> Client::get_range(const Ref& ref, const ByteRange& range, const GetOptions& options) {
  return std::move(get_ranges(std::array{RefRange{ref, range}}, options).front());
}

}  // namespace plasmid
