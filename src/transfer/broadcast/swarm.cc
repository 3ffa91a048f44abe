#include "transfer/broadcast/swarm.h"

#include <algorithm>
#include <bit>
#include <cmath>

#include "base/bytes.h"
#include "base/prefetch.h"

namespace plasmid {
namespace {

// A run of small objects is about as long as a block of a large one.
constexpr std::uint64_t kRunBytes = 60 * kKiB;

using Members = std::span<Swarm::Member* const>;

std::vector<std::uint32_t> first_units_of(Members members) {
  std::vector<std::uint32_t> firsts{0};
  for (const Swarm::Member* member : members) {
    firsts.push_back(firsts.back() + member->copy().layout().data_blocks());
  }
  return firsts;
}

std::vector<std::uint32_t> rooted_of(Members members) {
  std::vector<std::uint32_t> rooted;
  for (std::uint32_t index = 0; index < members.size(); ++index) {
    if (!members[index]->copy().layout().is_small()) rooted.push_back(index);
  }
  return rooted;
}

wire::Subscribe subscription_to(Members members, std::uint32_t data_units, wire::Rack rack) {
  std::vector<std::uint64_t> names;
  std::uint64_t bytes = 0;
  for (const Swarm::Member* member : members) {
    const Copy& copy = member->copy();
    names.insert(names.end(),
                 {static_cast<std::uint64_t>(copy.id.owner), copy.id.number, copy.size});
    bytes += copy.size;
  }
  return {wire::SwarmKey{checksum_of(std::as_bytes(std::span(names)))}, members.front()->copy().id,
          data_units, static_cast<std::uint32_t>(bytes / data_units), rack};
}

}  // namespace

Swarm::Source::Source(Swarm& of, PeerId id) : Want(of.lane_), swarm(of) {
  if (id != of.holder_) watch.emplace(of.tools_.detector, Party{id});
  aim_at(id, of.tools_.peers.links());
}

Swarm::Swarm(Tools& tools, Members members, PeerId holder, Lane lane)
    : tools_(tools),
      lane_(lane),
      holder_(holder),
      members_(members.begin(), members.end()),
      first_units_(first_units_of(members)),
      rooted_(rooted_of(members)),
      subscription_(subscription_to(members, first_units_.back(), tools.context.settings.rack)),
      landed_(data_units() + static_cast<std::uint32_t>(rooted_.size())),
      picker_(landed_.size()),
      unfinished_(members.size()),
      missing_roots_(rooted_.size()),
      last_block_tick_(tools.context.ticks),
      phase_(tools.context.random.below(kTicksPerTimeout)) {
  for (std::uint32_t index = 0; index < members.size(); ++index) {
    Member& member = *members[index];
    member.swarm_ = this;
    member.index_ = index;
    const Copy& copy = member.copy();
    for (std::uint32_t block = 0; copy.landed() != nullptr && block < copy.landed()->size();
         ++block) {
      if (copy.has(block)) note_landed(unit_of(member, block));
    }
  }
  unannounced_.clear();
}

void Swarm::draw_key() {
  subscription_.swarm = wire::SwarmKey{1 + tools_.context.random.below(UINT64_MAX)};
  tools_.changed.push_back(key());
}

Swarm::~Swarm() {
  for (const Source& source : sources_) tools_.peers.send(source.peer(), wire::Unsubscribe{key()});
  tools_.uploads.on_swarm_over(key());
}

Swarm::Part Swarm::part_of(std::uint32_t unit) const {
  if (unit >= data_units()) {
    const std::uint32_t index = rooted_[unit - data_units()];
    return {members_[index], first_units_[index + 1] - first_units_[index]};
  }
  if (members_.size() == data_units()) return {members_[unit], 0};
  const auto index = std::ranges::upper_bound(first_units_, unit) - first_units_.begin() - 1;
  return {members_[index], unit - first_units_[index]};
}

std::uint32_t Swarm::unit_of(const Member& member, std::uint32_t block) const {
  const std::uint32_t unit = first_units_[member.index_] + block;
  if (unit < first_units_[member.index_ + 1]) return unit;
  const auto root = std::ranges::lower_bound(rooted_, member.index_) - rooted_.begin();
  return data_units() + static_cast<std::uint32_t>(root);
}

void Swarm::prefetch_after(std::uint32_t unit) const {
  if (members_.size() != data_units() || unit + (2 * kPrefetchAhead) >= data_units()) return;
  __builtin_prefetch(members_[unit + (2 * kPrefetchAhead)]);
  if (const Member* member = members_[unit + kPrefetchAhead]) prefetch_all(member->copy());
}

// Asking

std::optional<Range> Swarm::choose(Source& source) {
  const std::optional<std::uint32_t> unit = source.feeds() ? choose_unit(source) : std::nullopt;
  if (!unit) return std::nullopt;
  prefetch_after(*unit);
  const auto [member, block] = part_of(*unit);
  Range range = member->range_of(block);
  range.swarm = key();
  range.unit = *unit;
  range.must_follow = missing_roots_ > 0 && *unit < data_units();
  // Even if no other node reads this list, single objects in it may be popular.
  range.is_referable = range.is_referable && is_shared() && sources_.size() == 1;
  return range;
}

// No block can be checked before its root is here, or is ahead of it on the same link.
std::optional<std::uint32_t> Swarm::choose_unit(Source& source) {
  if (missing_roots_ > 0) {
    if (const auto root = picker_.first_from(data_units(), source.has)) return root;
    const auto is_root = [this](const Granted& grant) { return grant.unit >= data_units(); };
    if (is_shared() || std::ranges::none_of(source.granted(), is_root)) return std::nullopt;
  }
  const std::uint32_t next = source.run_end;
  // With no neighbour to differ from, blocks are cheapest to take in order.
  const bool goes_on =
      source.run_bytes > 0 || (sources_.size() == 1 && next > 0 && next < data_units());
  if (goes_on && picker_.is_wanted(next) && source.has.test(next)) return next;
  const auto unit = picker_.pick(source.has, tools_.context.random);
  if (!unit) ask_for_more(source);
  return unit;
}

void Swarm::on_granted(Source& source, const Range& range) {
  picker_.claim(range.unit);
  const std::uint64_t run = range.unit == source.run_end ? source.run_bytes : 0;
  source.run_end = range.unit + 1;
  source.run_bytes = run + range.place.length;
  if (source.run_bytes >= kRunBytes || source.run_end >= data_units()) source.run_bytes = 0;
  ask_for_more(source);
}

void Swarm::ask_for_more(Source& source) {
  if (source.holds != wire::Holds::kSeeding || source.asked_for_more) return;
  if (picker_.wants_any(source.has, source.run_end)) return;
  source.asked_for_more = true;
  tools_.peers.send(source.peer(), wire::More{key()});
}

// Each source has a share of the window, or it would all collect at the slowest. Those that answer
// sooner have shorter queues, so they are asked for more. A seeder always gets a full share, since
// the whole swarm waits for what it sends.
std::uint64_t Swarm::share_of(const Source& source) const {
  const std::uint64_t piece = std::max<std::uint64_t>(subscription_.unit_bytes, kRunBytes);
  const auto feeders = std::max<std::size_t>(std::ranges::count_if(sources_, &Source::feeds), 1);
  const auto window = tools_.receiver.window(lane_).pieces_of(piece, feeders);
  const double even = static_cast<double>(window) / static_cast<double>(feeders);
  const double pieces =
      source.holds == wire::Holds::kSeeding
          ? std::max(std::ceil(even), 2.0)
          : std::clamp(std::round(even * weight_of(source)), 1.0, 2 * std::ceil(even));
  return static_cast<std::uint64_t>(pieces) * piece;
}

// A source's weight is the inverse cube of its latency, scaled so that the weights average one. A
// share is only a few whole pieces, so a lower power would seldom change it.
double Swarm::weight_of(const Source& source) const {
  const std::chrono::duration<double> own = tools_.receiver.latency_of(source);
  double sum = 0;
  int count = 0;
  for (const Source& other : sources_) {
    if (!other.feeds() || other.holds == wire::Holds::kSeeding) continue;
    const Duration latency = tools_.receiver.latency_of(other);
    if (latency == Duration{}) continue;
    const double ratio = own / latency;
    sum += ratio * ratio * ratio;
    ++count;
  }
  return sum > 0 ? count / sum : 1;
}

void Swarm::wake_sources() {
  for (Source& source : sources_) {
    if (source.state == Source::State::kServing) tools_.receiver.queue(source);
  }
}

// Landing

void Swarm::on_piece(Source& source, const Landed& piece) {
  Member& member = *part_of(piece.unit).member;  // Not null: leaving revokes its grants.
  prefetch_after(piece.unit);
  if (piece.missing || !member.land(source, piece)) {
    Member* const present = part_of(piece.unit).member;
    if (present == nullptr) return;
    want_again(piece.unit);
    if (piece.missing == wire::Holds::kReferred || !(piece.missing || source.is_faulty())) return;
    return on_refused(source, present, piece.missing.value_or(wire::Holds::kDamaged),
                      piece.granted_at);
  }
  last_block_ = tools_.context.now;
  last_block_tick_ = tools_.context.ticks;
  note_landed(piece.unit);
  if (member.copy().is_whole()) {
    remove_member(member);
    member.on_complete();
  }
  if (is_over()) return;
  if (piece.unit >= data_units() && missing_roots_ == 0) {
    wake_sources();
  } else if (!source.is_queued()) {
    tools_.receiver.queue(source);
  }
  if (std::exchange(has_gap_, false)) recruit();
  turn_to_second();
  drop_displaced();
}

void Swarm::note_landed(std::uint32_t unit) {
  landed_.set(unit);
  picker_.claim(unit);
  if (unit >= data_units()) --missing_roots_;
  const std::uint32_t word = unit / Bitmap::kWordBits;
  if (unannounced_.empty()) tools_.changed.push_back(key());
  if (unannounced_.empty() || unannounced_.back().first != word) unannounced_.emplace_back(word, 0);
  unannounced_.back().second |= Bitmap::mask(unit);
}

void Swarm::announce() {
  if (unannounced_.empty()) return;
  tools_.uploads.for_each_subscriber(key(), [this](PeerId subscriber) {
    const Source* source = find_source(subscriber);
    const bool is_known = source != nullptr && source->holds == wire::Holds::kPart;
    for (const auto& [word, units] : unannounced_) {
      const std::uint64_t news = units & ~(is_known ? source->has.words()[word] : 0);
      if (news != 0) tools_.peers.send_soon(subscriber, wire::Have{key(), word}, {&news, 1});
    }
  });
  unannounced_.clear();
}

void Swarm::Member::want_again(std::uint32_t block) {
  if (swarm_ != nullptr) swarm_->want_again(swarm_->unit_of(*this, block));
}

void Swarm::want_again(std::uint32_t unit) {
  if (unit >= data_units() && landed_.test(unit)) ++missing_roots_;
  landed_.reset(unit);
  picker_.release(unit);
  wake_sources();
}

void Swarm::Member::leave_swarm() {
  if (swarm_ != nullptr) swarm_->remove_member(*this);
}

void Swarm::remove_member(Member& member) {
  if (!member.copy().is_whole()) {
    const auto is_its = [&](const Granted& grant) { return part_of(grant.unit).member == &member; };
    for (Source& source : sources_) source.revoke_if(is_its);
    for (std::uint32_t block = 0; block < member.copy().layout().all_blocks(); ++block) {
      const std::uint32_t unit = unit_of(member, block);
      picker_.claim(unit);
      if (unit >= data_units() && !landed_.test(unit)) --missing_roots_;
    }
    wake_sources();
  }
  members_[member.index_] = nullptr;
  member.swarm_ = nullptr;
  if (--unfinished_ == 0) tools_.changed.push_back(key());
}

// A refusal from the holder of a shared swarm says nothing certain of any one object. So the
// objects that it may concern go on by themselves, and get answers of their own.
void Swarm::on_refused(Source& source, Member* member, wire::Holds holds, Time asked) {
  const bool is_holder = source.peer() == holder_;
  if (!is_shared()) {
    if (is_holder || holds == wire::Holds::kFreed) members_[0]->on_refused(source, holds, asked);
  } else if (is_holder) {
    for (Member* leaving : member != nullptr ? Members(&member, 1) : Members(members_)) {
      if (leaving == nullptr) continue;
      remove_member(*leaving);
      leaving->on_released();
    }
    source.mismatches = 0;
    if (member != nullptr) return;
  }
  if (holds == wire::Holds::kPart) return;
  if (source.is_faulty() || holds == wire::Holds::kUnreadable) barred_.push_back(source.peer());
  remove_source(source);
}

// What sources say

void Swarm::on_availability(PeerId peer, const wire::In<wire::Availability>& availability) {
  Source* source = find_source(peer);
  if (source == nullptr || is_over()) return;
  const Time asked = std::min(std::exchange(source->asked_at, kNever), tools_.context.now);
  const wire::Holds holds = availability.holds;
  const bool is_part = holds == wire::Holds::kPart;
  if (!is_part && holds != wire::Holds::kWhole && holds != wire::Holds::kSeeding) {
    return on_refused(*source, nullptr, holds, asked);
  }
  note_holds(*source, holds);
  promote_if_needed(*source);
  if (is_part && peer == holder_) on_refused(*source, nullptr, holds, asked);
  if (is_over()) return;
  source->state = availability.has_slot != 0 ? Source::State::kServing : Source::State::kTurnedAway;
  if (availability.has_slot != 0) {
    if (!source->watch) source->watch.emplace(tools_.detector, Party{peer});
    tools_.receiver.queue(*source);
  } else if (is_part) {
    remove_source(*source);
  }
  on_introduced(availability.items);
}

void Swarm::note_holds(Source& source, wire::Holds holds) {
  are_rings_reviewed_ = false;
  if (source.state == Source::State::kAsked) source.has = Bitmap(landed_.size());
  if (source.state != Source::State::kServing) source.asked_for_more = false;
  if (source.holds == wire::Holds::kWhole) return;  // If that changes, a grant will find out.
  source.holds = holds;
  if (holds == wire::Holds::kWhole) {
    picker_.forget_copies(source.has);
    source.has = Bitmap::full(landed_.size());
  }
  for (auto root = data_units(); holds == wire::Holds::kSeeding && root < landed_.size(); ++root) {
    if (!source.has.test(root)) picker_.count_copy(root);
    source.has.set(root);
  }
}

void Swarm::on_have(PeerId peer, const wire::In<wire::Have>& have) {
  Source* source = find_source(peer);
  // A Have that comes before the Availability belongs to an earlier subscription.
  if (source == nullptr || source->state == Source::State::kAsked) return;
  const auto known = source->has.words();
  if (have.first_word > known.size() || have.items.size() > known.size() - have.first_word) return;
  for (std::size_t i = 0; i < have.items.size(); ++i) {
    const std::size_t word = have.first_word + i;
    for (std::uint64_t news = have.items[i] & ~known[word]; news != 0; news &= news - 1) {
      const auto unit =
          static_cast<std::uint32_t>(word * Bitmap::kWordBits) + std::countr_zero(news);
      if (unit >= landed_.size()) break;
      source->has.set(unit);
      picker_.count_copy(unit);
    }
  }
  source->asked_for_more = false;
  tools_.receiver.queue(*source);
}

void Swarm::on_stalled(Tools& tools, PeerId peer) {
  List<Source>* sources = find_stable(tools.sources, peer);
  if (sources == nullptr) return;
  for (Source& source : *sources) source.swarm.take_back_from(source);
}

// A block that no other source has is left where it is, since the stall may end.
void Swarm::take_back_from(Source& stalled) {
  if (stalled.granted_count() == 0) return;
  stalled.revoke_if([this](const Granted& grant) {
    const auto can_give = [&](const Source& other) {
      return other.feeds() && other.has.test(grant.unit) &&
             !tools_.receiver.is_stalled(other.peer());
    };
    if (std::ranges::none_of(sources_, can_give)) return false;
    picker_.release(grant.unit);
    return true;
  });
  wake_sources();
}

// What a fetch may ask

std::vector<PeerId> Swarm::whole_sources() const {
  std::vector<PeerId> peers;
  for (const Source& source : sources_) {
    if (source.is_whole()) peers.push_back(source.peer());
  }
  return peers;
}

std::vector<const Detector::Watch*> Swarm::feeders() const {
  std::vector<const Detector::Watch*> watches;
  for (const Source& source : sources_) {
    if (source.granted_count() > 0 || (source.feeds() && picker_.wants_any(source.has, 0))) {
      watches.push_back(&*source.watch);
    }
  }
  return watches;
}

// While any source delivers, the others are not what the swarm waits for.
WaitReason Swarm::wait_reason() const {
  using enum WaitReason::Kind;
  WaitReason worst{kBudget};
  for (const Source& source : sources_) {
    const PeerId peer = source.peer();
    if (tools_.detector.is_suspect(peer) || tools_.receiver.is_stalled(peer)) {
      worst.consider({kHolder, peer});
    } else if (source.granted_count() > 0 || source.state == Source::State::kAsked) {
      return {kLink, peer};
    } else if (!source.is_queued()) {
      worst.consider({kRelays, peer});
    }
  }
  return worst;
}

}  // namespace plasmid
