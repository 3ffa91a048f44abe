#include "ownership/directory/repairs.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "base/layout.h"

namespace plasmid {
namespace {

constexpr std::size_t kAdvancedInStep = 2 * RepairQueue::kSweptInStep;
// After a wait in vain, so many of a placement's objects ask the other nodes again. The rest follow
// them to any room that they find.
constexpr std::size_t kMostScouts = 32;

// After a restart, a scatter that was under way may still put its primary there.
Role role_after(Holders::News news, Role role) {
  if (news == Holders::News::kDown) return role == Role::kKept ? Role::kSpare : role;
  return role == Role::kCached || role == Role::kAbsent ? Role::kAbsent : Role::kUnsure;
}

}  // namespace

// Orders

void Repairs::flush(bool follows_loss) {
  if (!has_work()) return;
  placements_.set_follows_loss(follows_loss);
  queue_.begin_step();
  for (std::size_t step = 0; step < kAdvancedInStep && has_work(); ++step) {
    const std::optional<std::uint64_t> number = queue_.take_turn();
    if (!number) continue;
    advance(*number);
    queue_.lacks().update(records_.at(*number));
  }
  placements_.send();
  demotions_.send(holders_, outbox_);
  queue_.end_step();
  if (idle()) interrupters_.clear();
}

void Repairs::advance(std::uint64_t number) {
  Record& record = records_.at(number);
  RepairTask& task = *queue_.find(number);
  const wire::Cases carry_out{
      [&](const Planner::Order& order) { place(number, record, order); },
      [&](Planner::AwaitRacks) { queue_.postpone(number); },
      [&](Planner::NoSource) { queue_.give_up(number, why_stuck(number)); },
      [&](Planner::NoDestination) {
        const Failure too_few{ErrorCode::kNodeUnreachable, Cause::kTooFewNodes, self_.node};
        queue_.give_up(number, task.last_refusal ? task.last_refusal : too_few);
      },
  };
  Planner planner(holders_, record, task);
  if (const auto urgent = planner.plan_urgent()) return std::visit(carry_out, *urgent);
  if (record.is_saved()) demote_spares(number, record);
  if (const auto spreading = record.is_saved() ? planner.plan_spreading() : std::nullopt)
    return std::visit(carry_out, *spreading);
  record.is_being_put = record.is_being_put && !record.is_saved();
  if (!LiveCopies(holders_, record).need_work()) return queue_.finish(number);
  if (record.is_saved()) return queue_.give_up(number, task.last_refusal);  // Asks the home later.
  std::visit(carry_out, planner.plan_another_primary());
}

// A repair that finds no heap leaves its object short of copies. A record has room for two repairs
// of two copies. An object with more takes that room with its second primary, when a refusal only
// fails its put.
bool Repairs::make_room_in(Record& record) const {
  if (!may_grow_) return true;
  Locations& locations = record.locations;
  if (record.copies > 2 && locations.size() == 1 && !locations.is_wide() &&
      locations.front().is_home()) {
    if (!may_grow_(Locations::kWideBytes, false)) return false;
    locations.widen();
  }
  return locations.growth() == 0 || may_grow_(locations.growth(), false);
}

// The new location is recorded first, since the copy may be made even if its answer is lost.
void Repairs::place(std::uint64_t number, Record& record, const Planner::Order& order) {
  const auto [from, to, keep] = order;
  const Flow flow{from, to, keep, wire::size_class(keep, record.size), record.is_being_put};
  if (!placements_.has_room(flow)) {
    holders_.end_turn(from, to);
    return queue_.park(number, record, flow);
  }
  if (record.find(to) == nullptr && !make_room_in(record)) {
    return queue_.give_up(number, {ErrorCode::kStoreFull, Cause::kNoRoom, self_.node});
  }
  Location& location = record.find_or_add(to);
  if (!holders_.may_count_on(location)) location.set_home(false);
  location.doubt();
  holders_.rely_on(to);
  holders_.count_turn(from, to, record.size);
  if (record.is_being_put) {
    holders_.copy_plans().on_ordered(holders_.address(record.locations.front().holder()),
                                     holders_.address(to), Layout(record.size).footprint());
  }
  queue_.find(number)->placement = placements_.add(
      flow,
      {{self_.owner, number}, record.size, record.checksum, self_.node, holders_.address(from)});
}

void Repairs::demote_spares(std::uint64_t number, Record& record) {
  for (Location& location : record.locations) {
    if (!location.may_be_surplus() || location.is_home()) continue;
    if (holders_.is_down(location.holder())) continue;
    location.set(location.has_copy() ? Role::kCached : Role::kAbsent);
    location.set_demoted(true);
    demotions_.add(location.holder(), number, &record);
    demoted_.insert(location.holder());
  }
}

std::vector<HolderIndex> Repairs::destinations() const {
  if (!queue_.has_tasks()) return {};  // What was being placed has been freed.
  return placements_.destinations();
}

// A placement that finds no copy blames whichever node it asked last. If the home has given way and
// a live holder cannot read its copy, that disk is the reason.
Failure Repairs::why_stuck(std::uint64_t number) const {
  const Failure* stuck = queue_.why_stuck(number);
  if (stuck != nullptr && stuck->code != ErrorCode::kObjectLost) return *stuck;
  const Record& record = records_.at(number);
  const Location* unreadable = LiveCopies(holders_, record).best([](const Location& at) {
    return at.has_copy() && at.is_unreadable();
  });
  if (unreadable != nullptr && std::ranges::none_of(record.locations, &Location::is_home)) {
    return {ErrorCode::kObjectLost, Cause::kDiskFailed, holders_.address(unreadable->holder())};
  }
  if (stuck != nullptr) return *stuck;
  const ErrorCode code = record.damaged ? ErrorCode::kObjectCorrupt : ErrorCode::kObjectLost;
  if (record.locations.empty()) return {code, Cause::kNoCopy, self_.node};
  const HolderIndex home = record.locations.front().holder();
  return {code, holders_.is_down(home) ? Cause::kSilent : Cause::kNoCopy, holders_.address(home)};
}

// Answers

bool Repairs::on_placed(const wire::In<wire::Placed>& placed) {
  const Placement* found = placements_.find(placed.tag);
  if (found == nullptr) return true;  // It was cancelled.
  if (placed.items.size() != found->numbers.size()) return false;
  const Placement placement = placements_.take(placed.tag);
  for (std::size_t i = 0; i < placed.items.size(); ++i) {
    RepairTask* task = queue_.find(placement.numbers[i]);
    if (task != nullptr && task->placement == placed.tag) {
      const bool has_waited = task->insists && placed.items[i].failure.cause == Cause::kNoRoom;
      if (has_waited && i < kMostScouts) task->look_for_room(holders_.beats());
      settle(placement.numbers[i], placement, placed.items[i].failure);
      queue_.lacks().update(records_.at(placement.numbers[i]));
    } else if (!placed.items[i].failure) {
      on_placed_unawaited(placement.numbers[i], placement.to);
    }
  }
  return true;
}

// The repair went on without this placement, and its Demote may have come before the primary.
void Repairs::on_placed_unawaited(std::uint64_t number, HolderIndex holder) {
  Record* record = records_.find(number);
  if (record == nullptr) return;
  Location& location = record->find_or_add(holder);  // A report of damage may have removed it.
  if (location.role() == Role::kKept) return;
  location.doubt();
  look_at(number, *record);
}

void Repairs::settle(std::uint64_t number, const Placement& placement, Failure failure) {
  Record& record = records_.at(number);
  Location& location = record.find_or_add(placement.to);
  RepairTask& task = *queue_.find(number);
  if (task.is_overtaken && !failure) {
    failure = {ErrorCode::kNodeUnreachable, Cause::kDraining, holders_.address(placement.to)};
  }
  if (!failure && !holders_.may_count_on(location)) {
    location.set(Role::kSpare);
    location.set_known_primary(true);
    task.refused_by.push_back(placement.to);
  } else if (!failure) {
    holders_.on_heard(placement.to);  // Its probes may have been lost with a connection.
    if (placement.keep != wire::Keep::kPromoted) holders_.on_stored(placement.to);
    if (placement.keep == wire::Keep::kIfItFits) holders_.set_room_may_come(placement.to, true);
    location.set(Role::kKept);
    record.damaged = false;
    location.set_unreadable(false);
    relieve_stand_ins(record, location);
    if (record.copies > 1) holders_.guard(placement.to);
  } else if (placement.keep == wire::Keep::kPromoted && failure.cause == Cause::kNoCopy) {
    location.set(Role::kAbsent);
    if (!holders_.is_listed(placement.to)) location.set_home(false);
  } else if (placement.keep == wire::Keep::kPromoted && failure.cause == Cause::kCrowded &&
             task.insists && !location.has_refused_promotion()) {
    location.set(Role::kCached);  // Its holder has not been asked on the task's present terms.
  } else if (placement.keep == wire::Keep::kIfItFits &&
             (failure.cause == Cause::kFull || failure.cause == Cause::kCrowded)) {
    Planner(holders_, record, task).on_no_fit(location, failure.cause == Cause::kCrowded);
  } else if (!Planner(holders_, record, task).on_refusal(location, failure) ||
             is_last_and_unreadable(record, location, failure)) {
    return queue_.give_up(number, failure);
  }
  // Last, since a change of role above would clear it, and the holder would be asked for ever.
  if (failure && placement.keep == wire::Keep::kPromoted)
    location.set_refused_promotion(location.has_copy() && !location.is_unreadable());
  // A record of each node that declines would add up, and the heap may have no room for that.
  const bool has_declined = placement.keep != wire::Keep::kPromoted &&
                            (failure.cause == Cause::kFull || failure.cause == Cause::kCrowded);
  if (has_declined && !location.has_copy() && !location.is_home()) record.forget(placement.to);
  queue_.requeue(number, task);
}

// The holder has just tried its disk, so no other node could fetch that copy either.
bool Repairs::is_last_and_unreadable(const Record& record, const Location& location,
                                     const Failure& failure) const {
  const auto is_another = [&](const Location& at) { return &at != &location && at.has_copy(); };
  return failure.cause == Cause::kDiskFailed && location.has_copy() && location.is_unreadable() &&
         failure.node == holders_.address(location.holder()) &&
         std::ranges::none_of(record.locations, is_another);
}

// For when a holder has come back to find its place taken. One that shares a rack gives way first.
// A stand-in may be in the home's own rack, so when the home is back it gives way even if it is not
// surplus. It is promoted again if no other rack will take its copy.
void Repairs::relieve_stand_ins(Record& record, const Location& back) const {
  for (Location& location : record.locations | std::views::reverse) {
    const bool may_give_way = back.is_home() || record.kept() > record.copies;
    if (may_give_way && LiveCopies(holders_, record).is_crowded(location))
      location.set(Role::kSpare);
  }
  for (Location& location : record.locations | std::views::reverse) {
    if (record.kept() <= record.copies) return;
    if (location.role() == Role::kKept && !location.is_home()) location.set(Role::kSpare);
  }
}

// News

void Repairs::on_reported(std::uint64_t number, HolderIndex holder, bool held) {
  if (idle()) return;
  // A node that has refused to spread it is sent a Demote, which it answers with a report.
  const LiveCopies copies(holders_, records_.at(number));
  const bool only_shares_a_rack = records_.at(number).is_saved() && copies.could_spread() &&
                                  copies.best(&Location::may_be_surplus) == nullptr;
  if (!only_shares_a_rack) queue_.unstick(number);
  RepairTask* task = queue_.find(number);
  if (task == nullptr || task->placement == 0) return;
  const Placement& placement = *placements_.find(task->placement);
  const bool expected = held && placement.keep != wire::Keep::kPromoted;
  if (placement.to == holder && !expected) queue_.requeue(number, *task);
}

void Repairs::on_leaving(std::uint64_t number, HolderIndex holder) {
  RepairTask* task = queue_.find(number);
  if (task == nullptr || task->placement == 0) return;
  if (placements_.find(task->placement)->to == holder) task->is_overtaken = true;
}

// A copy that lands after this is reported by its holder, which is then told to drop it.
void Repairs::on_freed(std::uint64_t number, Record& record) {
  queue_.lacks().forget(record);
  if (!idle()) queue_.finish(number);
}

void Repairs::cancel_placements_of_freed() {
  const auto is_live = [this](std::uint64_t number) { return queue_.find(number) != nullptr; };
  placements_.cancel_if(
      [&](const Placement& placement) { return std::ranges::none_of(placement.numbers, is_live); });
}

// A Demote has no answer of its own, and may have been lost with the link.
void Repairs::on_link_lost(const Address& address) {
  const auto is_it = [&](HolderIndex holder) { return holders_.address(holder) == address; };
  const auto found = std::ranges::find_if(demoted_, is_it);
  if (found == demoted_.end()) return;
  const HolderIndex holder = *found;
  demoted_.erase(found);
  bool any = false;
  records_.for_each([&](std::uint64_t /*number*/, Record& record) {
    Location* location = record.find(holder);
    if (location == nullptr || !location->is_demoted()) return;
    location->set_demoted(false);
    location->doubt();
    any = true;
  });
  if (any) queue_.sweep();
}

// The roles cannot change in steps: news must reach a record before any later message does.
void Repairs::apply_news() {
  cancel_placements_with_news();
  queue_.unstick_all();
  if (holders_.has_bad_news()) {
    placements_.on_loss();
    records_.for_each(
        [this](std::uint64_t number, Record& record) { apply_news_to(number, record); });
  }
  holders_.clear_news();
  queue_.sweep();
}

void Repairs::apply_news_to(std::uint64_t number, Record& record) {
  bool has_news = false;
  for (Location& location : record.locations) {
    const Holders::News news = holders_.news_of(location.holder());
    if (news == Holders::News::kNone) continue;
    has_news = true;
    location.set(role_after(news, location.role()));
    location.set_refused_promotion(false);  // The promotion may never have reached it.
    if (news == Holders::News::kDown) continue;
    location.set_demoted(false);
    unseat_if_unlisted(record, location);
  }
  if (has_news) queue_.lacks().update(record);
  // Last copies do not wait for the sweep, whose earlier repairs could evict them.
  if (has_news && queue_.is_short() && LiveCopies(holders_, record).are_only_cache()) {
    queue_.look_at(number, record, true);
  }
}

// The node that the user chose has ended, and the next under its name is a reader like any other.
// But if no other node has a copy, the scatter may be under way, and meant for the new one.
void Repairs::unseat_if_unlisted(const Record& record, Location& home) const {
  if (!home.is_home() || holders_.is_listed(home.holder())) return;
  const auto is_another = [&](const Location& at) { return &at != &home && at.has_copy(); };
  if (std::ranges::any_of(record.locations, is_another)) home.set_home(false);
}

// One restart of a destination may be old news, and a steward then has it report anew, perhaps
// several times. More counts as a refusal, or a node that restarts sooner than it can take its copy
// would be chosen for ever.
bool Repairs::interrupts_too_often(HolderIndex to) {
  constexpr int kMostEmptied = 8;
  Interruptions& so_far = interrupters_[to];
  const bool has_restarted = holders_.news_of(to) == Holders::News::kRestarted;
  return has_restarted ? ++so_far.restarts > 1 : ++so_far.emptied > kMostEmptied;
}

// A placement whose source is down would only wait out the same silence again.
void Repairs::cancel_placements_with_news() {
  const auto has_news = [this](const Placement& placement) {
    return holders_.news_of(placement.to) != Holders::News::kNone ||
           (holders_.is_down(placement.from) && !holders_.is_beyond_cut(placement.from));
  };
  Map<HolderIndex, bool> refuses;
  for (const auto& [tag, placement] : placements_.cancel_if(has_news)) {
    const HolderIndex to = placement.to;
    if (holders_.is_down(to)) holders_.scout_beyond(to);
    const bool is_interrupted =
        holders_.news_of(to) > Holders::News::kDown && placement.keep != wire::Keep::kPromoted;
    if (is_interrupted && !refuses.contains(to)) refuses[to] = interrupts_too_often(to);
    const bool is_refusal = is_interrupted && refuses.at(to);
    if (is_refusal) holders_.shun(to);
    for (const std::uint64_t number : placement.numbers) {
      RepairTask* task = queue_.find(number);
      if (task == nullptr || task->placement != tag) continue;
      if (is_refusal) {
        task->refused_by.push_back(to);
        task->last_refusal = {ErrorCode::kNodeUnreachable, Cause::kReset, holders_.address(to)};
      }
      queue_.requeue(number, *task);
    }
  }
}

}  // namespace plasmid
