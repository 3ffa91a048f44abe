#include "ownership/directory/planner.h"

#include <algorithm>
#include <functional>
#include <ranges>

namespace plasmid {
namespace {

// After this many nodes have refused for one reason, the rest are assumed to refuse too.
constexpr std::size_t kFewNodes = 8;
// To decline takes only a round trip, so more are asked before the owner insists, if they have not
// refused lately.
constexpr std::size_t kMostDeclined = 64;
// After this many refusals from live nodes, any rack will do: the only room may be in a rack that
// already has a copy. To decline is quick, and counts only if the next node has lately refused too.
constexpr std::ptrdiff_t kRefusalsToShareARack = kFewNodes / 2;
// Bounds the search for a new rack. Members that are known to be of no use do not count.
constexpr std::size_t kMostCandidates = 64;

// Other refusals say nothing of the copy: the offer was lost, or waited too long behind another.
bool cannot_keep(Cause cause) {
  return cause == Cause::kDraining || cause == Cause::kDiskFailed || cause == Cause::kOverQuota;
}

// The holders have answered, and would say the same to any other node.
bool cannot_give(Cause cause) { return cause == Cause::kNoCopy || cause == Cause::kDiskFailed; }

}  // namespace

std::optional<Planner::Plan> Planner::plan_urgent() {
  if (const Location* last = task_.lacks_primary ? copy_to_promote_first() : nullptr) {
    return promotion_of(*last);
  }
  // Which primary gives way depends on their racks, and a last copy is promoted wherever it is.
  if (copies_.best(&Location::may_be_surplus) == nullptr) return std::nullopt;
  if (record_.copies > 1 && holders_.have_racks() && !learn_racks_of_primaries()) {
    return AwaitRacks{};
  }
  const Location* back = copies_.best([this](const Location& at) {
    return is_wanted_back(at) && !task_.was_refused_by(at.holder());
  });
  if (back == nullptr) return std::nullopt;
  return Order{back->holder(), back->holder(), wire::Keep::kPromoted};
}

std::optional<Planner::Plan> Planner::plan_spreading() {
  if (!copies_.could_spread()) return std::nullopt;
  return record_.is_being_put ? plan_in_new_rack_even_if_late() : plan_in_new_rack();
}

std::optional<Planner::Plan> Planner::plan_in_new_rack_even_if_late() {
  if (const std::optional<Plan> plan = plan_in_new_rack()) return plan;
  if (!task_.has_passed_over || !holders_.have_racks()) return std::nullopt;
  insist();
  return plan_in_new_rack();
}

Planner::Plan Planner::plan_another_primary() {
  if (const std::optional<Plan> plan = plan_as_booked()) return *plan;
  if (const std::optional<Plan> plan = plan_in_new_rack_even_if_late()) return *plan;
  const Location* existing = copies_.best([this](const Location& at) { return may_promote(at); });
  // A shunned node is short of room or is draining, so a last copy there is in the most danger.
  if (existing == nullptr && !copies_.have_primary()) {
    existing = copies_.best(
        [this](const Location& at) { return at.has_copy() && !task_.was_refused_by(at.holder()); });
  }
  if (existing != nullptr) return promotion_of(*existing);
  const Location* source = copies_.best(&Location::has_copy);
  if (source == nullptr) source = copies_.source_beyond_cut();
  if (source == nullptr) return NoSource{};
  if (holders_.is_down(source->holder()) && may_ask(Holders::kOwnNode))
    task_.refused_by.push_back(Holders::kOwnNode);  // It could not fetch that copy.
  return plan_copy_from(source->holder());
}

// Last copies could be evicted while another holder is waited for. Nobody probes a node for its
// cache, so the first may long have been cut off. And a restarted one is asked about all that it
// had, which may be millions of objects. Null if the holders can be asked in their usual order.
const Location* Planner::copy_to_promote_first() {
  constexpr std::size_t kFirstProbed = 16;
  const auto may_be_asked = [&](const Location& at) {
    return at.role() != Role::kAbsent && !holders_.is_down(at.holder()) &&
           !task_.was_refused_by(at.holder());
  };
  const auto is_prompt = [&](const Location& at) { return !holders_.is_late(at.holder()); };
  const auto is_at_hand = [&](const Location& at) {
    return may_be_asked(at) && at.has_copy() && !at.is_unreadable();
  };
  auto holders = record_.locations | std::views::filter(may_be_asked);
  const Location* prompt =
      copies_.best([&](const Location& at) { return is_at_hand(at) && is_prompt(at); });
  const bool all_have_copies = std::ranges::all_of(holders, &Location::has_copy);
  if (prompt == nullptr) return all_have_copies ? nullptr : copies_.best(is_at_hand);
  if (std::ranges::distance(holders) < 2) return nullptr;
  // Each tick probes as many more as have been late, so a thousand silent ones take six.
  const auto probed = kFirstProbed + std::ranges::count_if(holders, std::not_fn(is_prompt));
  for (const Location& at : holders | std::views::filter(is_prompt) | std::views::take(probed)) {
    holders_.expect_prompt_answer(at.holder());
  }
  return all_have_copies && std::ranges::all_of(holders, is_prompt) ? nullptr : prompt;
}

// A primary that was in doubt takes its place again if it is the home, or if its stand-in had to
// share a rack. Otherwise one outage of a rack would leave the copies together for good.
bool Planner::is_wanted_back(const Location& location) const {
  if (!location.may_be_surplus() || !holders_.may_count_on(location)) return false;
  return location.is_home() || copies_.would_spread(location);
}

// True if they are all known.
bool Planner::learn_racks_of_primaries() {
  const auto is_awaited = [this](const Location& at) {
    return at.role() == Role::kKept && !holders_.learn_rack(at.holder());
  };
  return copies_.best(is_awaited) == nullptr;
}

std::optional<Planner::Plan> Planner::plan_as_booked() {
  if (!record_.is_being_put || task_.has_history() || record_.locations.empty())
    return std::nullopt;
  const auto will_do = [this](const Address& node) {
    const HolderIndex at = holders_.index_of(node);
    if (holders_.is_down(at) || holders_.is_closed(at) || holders_.is_silent(at)) return false;
    return holders_.is_listed(at) && may_ask(at) &&
           (!holders_.have_racks() || (holders_.learn_rack(at) && !copies_.use_rack_of(at)));
  };
  const Address home = holders_.address(record_.locations.front().holder());
  const std::optional<Address> to = holders_.copy_plans().next_from(home, will_do);
  const Location* source = to ? copies_.best(&Location::has_copy) : nullptr;
  if (source == nullptr || source->role() != Role::kKept) return std::nullopt;
  if (holders_.have_racks() && !learn_racks_of_primaries()) return AwaitRacks{};
  return copy(source->holder(), holders_.index_of(*to));
}

// Copies that can be promoted come first, and then the nodes in line.
std::optional<Planner::Plan> Planner::plan_in_new_rack() {
  if (!holders_.have_racks()) return std::nullopt;
  const auto is_up = [this](HolderIndex holder) { return !holders_.is_down(holder); };
  const std::ptrdiff_t refusals = std::ranges::count_if(task_.refused_by, is_up);
  if (refusals - task_.declined >= kRefusalsToShareARack) return std::nullopt;
  const Location* source = copies_.best(&Location::has_copy);
  if (source == nullptr || source->role() != Role::kKept) return std::nullopt;
  if (!learn_racks_of_primaries()) return AwaitRacks{};

  const HolderIndex from = source->holder();
  const std::optional<HolderIndex> roomiest = task_.insists ? next_with_room(from) : std::nullopt;
  bool awaits_racks = false;
  const auto will_do = [&](HolderIndex at) {
    if (!may_ask(at) || holders_.is_closed(at) || holders_.is_silent(at)) return false;
    if (refusals >= kRefusalsToShareARack && holders_.is_shunned(at)) return false;
    if (roomiest && room_at(at) > (record_.is_saved() ? Room::kNow : room_at(*roomiest)))
      return false;
    if (holders_.learn_rack(at)) return !copies_.use_rack_of(at);
    awaits_racks = true;
    return false;
  };
  const Location* existing =
      copies_.best([&](const Location& at) { return may_promote(at) && will_do(at.holder()); });
  if (existing != nullptr) return promotion_of(*existing);
  const auto is_of_no_use = [this, is_worth_a_search =
                                       copies_.could_spread()](const wire::RosterEntry& member) {
    return is_worth_a_search && member.is_unheard == 0 &&
           (member.health >= wire::Health::kDraining || copies_.use_rack(member.rack));
  };
  if (const auto to = holders_.choose(from, will_do, kMostCandidates, is_of_no_use))
    return copy(from, *to);
  return awaits_racks ? std::optional<Plan>(AwaitRacks{}) : std::nullopt;
}

void Planner::insist() {
  task_.insists = true;
  task_.has_passed_over = false;
  task_.look_for_room(holders_.beats());
  task_.refused_by.clear();
  task_.last_refusal = {};  // To decline is not to be full.
}

// Filling the first node in line to the brim would fail its readers, so that is the last resort.
Planner::Plan Planner::plan_copy_from(HolderIndex from) {
  const auto acceptable = [this](HolderIndex holder) { return may_ask(holder); };
  std::optional<HolderIndex> to = holders_.choose(from, acceptable);
  const std::size_t enough = to && holders_.is_shunned(*to) ? kFewNodes : kMostDeclined;
  if (!task_.insists && (!to || task_.declined >= enough)) {
    insist();
    if (const std::optional<Plan> plan = plan_in_new_rack()) return *plan;
    to = holders_.choose(from, acceptable);
  }
  if (task_.insists && to) to = next_with_room(from).value_or(*to);
  // Others cannot reach the source, but this node does, or the owner would not have chosen it.
  if (task_.unfetched > 1 && may_ask(Holders::kOwnNode)) to = Holders::kOwnNode;
  return to ? Plan(copy(from, *to)) : NoDestination{};
}

bool Planner::may_ask(HolderIndex holder) const {
  const auto is_kept_there = [&](const Location& location) {
    return location.holder() == holder && location.role() == Role::kKept;
  };
  return std::ranges::none_of(record_.locations, is_kept_there) && !task_.was_refused_by(holder);
}

// A shunned holder's copy will do as a source, unless it is unreadable: then only asking finds out
// whether the disk has recovered. One that is unsure has to be asked about too. A node
// that is no member is promoted only to keep the last copies from being evicted.
bool Planner::may_promote(const Location& location) const {
  if (location.role() == Role::kKept || task_.was_refused_by(location.holder())) return false;
  const bool is_welcome = holders_.may_count_on(location) && !holders_.is_closed(location.holder());
  if (!is_welcome && copies_.have_primary()) return false;
  return location.has_copy() ? !holders_.is_shunned(location.holder()) || location.is_unreadable()
                             : location.role() == Role::kUnsure;
}

// A node may have room until it has just said otherwise, or very many others have.
Planner::Room Planner::room_at(HolderIndex at) const {
  const bool is_lacking =
      task_.declined == kMostDeclined || holders_.lacks_room(at, record_, task_.looked_at);
  if (!is_lacking || record_.has_copy_on(at)) return Room::kNow;
  return holders_.room_may_come(at) ? Room::kSoon : Room::kNone;
}

// None if no node is better than any other.
std::optional<HolderIndex> Planner::next_with_room(HolderIndex from) const {
  const auto next_with = [&](Room room) {
    return holders_.choose(from,
                           [&](HolderIndex at) { return room_at(at) == room && may_ask(at); });
  };
  const std::optional<HolderIndex> now = next_with(Room::kNow);
  return now ? now : next_with(Room::kSoon);
}

// Room that would take each of many objects may not take them all, so an offer waits only at a
// node that lacks room, and such nodes come last.
Planner::Order Planner::copy(HolderIndex from, HolderIndex to) const {
  if (!task_.insists) return {from, to, wire::Keep::kIfRoomy};
  const bool may_wait = room_at(to) != Room::kNow || record_.has_copy_on(to);
  return {from, to, may_wait ? wire::Keep::kReplica : wire::Keep::kIfItFits};
}

// A cached copy that becomes a primary takes room from readers just as a new one does, so its
// holder may decline. It may not if only cached copies are left.
Planner::Order Planner::promotion_of(const Location& location) const {
  const HolderIndex to = location.holder();
  if (location.role() != Role::kCached || !copies_.have_primary()) {
    return {to, to, wire::Keep::kPromoted};
  }
  return copy(copies_.best(&Location::has_copy)->holder(), to);
}

void Planner::on_no_fit(const Location& location, bool room_may_come) {
  holders_.set_room_may_come(location.holder(), room_may_come);
  holders_.on_declined(location, record_.size, false);
  holders_.shun(location.holder());
  if (task_.declined < kMostDeclined) ++task_.declined;
}

bool Planner::on_refusal(Location& location, const Failure& failure) {
  const HolderIndex holder = location.holder();
  task_.refused_by.push_back(holder);
  if (failure.cause == Cause::kLate) return task_.has_passed_over = true;
  holders_.shun(holder);
  // A draining node was never a candidate, so any other's reason is the one to tell.
  if (failure.cause != Cause::kDraining || !task_.last_refusal) task_.last_refusal = failure;
  const bool blames_itself = failure.node == holders_.address(holder);
  if (blames_itself && cannot_keep(failure.cause)) location.set_home(false);
  if (!blames_itself && cannot_give(failure.cause)) return false;

  if (failure.code == ErrorCode::kNodeUnreachable) {
    // A node that can receive no payload may still answer probes, and has the copies that it had.
    if (failure.cause != Cause::kDraining && !holders_.is_down(holder) &&
        !holders_.is_answering(holder)) {
      holders_.take_for_dead(holder);
      holders_.scout_beyond(holder);
    }
    return true;
  }
  if (failure.code != ErrorCode::kStoreFull) {
    // A partition may part the source from any number of nodes, and not from the next.
    if (task_.unfetched < kFewNodes) ++task_.unfetched;
    return failure.is_silence() || task_.unfetched < kFewNodes;
  }
  if (task_.insists || failure.cause == Cause::kNoRoom) {
    // All the others might be full too, and each would take a --full-timeout to say so.
    holders_.on_full(holder);
    return failure.cause == Cause::kNeverFits || ++task_.full < kFewNodes;
  }
  holders_.on_declined(location, record_.size, failure.cause == Cause::kCrowded);
  if (!location.has_copy()) {
    if (task_.declined < kMostDeclined) ++task_.declined;
  } else if (failure.cause == Cause::kCrowded && location.role() != Role::kKept) {
    // A primary would not have declined. But a holder may since have reported one, from a drain.
    location.set(Role::kCached);
  }
  return true;
}

}  // namespace plasmid
