#include "owner/repairs.h"

#include <algorithm>
#include <functional>
#include <ranges>
#include <utility>

#include "base/units.h"

namespace plasmid {
namespace {

constexpr std::size_t kSweptInStep = 16'384;
constexpr std::size_t kAdvancedInStep = 2 * kSweptInStep;
// Full steps take about this much for their tasks and placements. With less heap they are short.
constexpr std::uint64_t kBytesForFullSteps = 12 * kMiB;
constexpr std::size_t kInShortStep = 2048;

// After a restart, a scatter that was under way may still put its primary there.
Role role_after(Holders::News news, Role role) {
  if (news == Holders::News::kDown) return role == Role::kKept ? Role::kSpare : role;
  return role == Role::kCached || role == Role::kAbsent ? Role::kAbsent : Role::kUnsure;
}

}  // namespace

bool Repairs::Task::may_ask(const Record& record, HolderIndex holder) const {
  const auto is_kept_there = [&](const Location& location) {
    return location.holder() == holder && location.role() == Role::kKept;
  };
  return std::ranges::none_of(record.locations, is_kept_there) && !was_refused_by(holder);
}

bool Repairs::needs_work(const Record& record) const {
  const bool saved = record.is_saved();
  return std::ranges::any_of(record.locations, [&](const Location& location) {
    const bool matters = saved ? location.may_be_surplus() : location.role() != Role::kAbsent;
    return matters && !holders_.is_down(location.holder());
  });
}

void Repairs::look_at(std::uint64_t number, const Record& record, bool is_swept) {
  if (!needs_work(record) || stuck_.contains(number)) return;
  // A task takes several times the memory of a record, so work beyond two steps is left to a sweep.
  if (!is_swept && queue_.size() >= 2 * placements_.most()) return start_sweep();
  const auto [entry, is_new] = tasks_.try_emplace(number, Task{.is_swept = is_swept});
  if (!is_new) return interrupt_for_last_copies(number, entry->second, record);
  queue_.push_back(number);
  // Only as the queue grows, since to ask for heap can take as long as a thousand tasks.
  if (queue_.size() == 2 * kInShortStep) placements_.limit(step_for(queue_.size()));
}

// A copy that lands after this is reported by its holder, which is then told to drop it.
void Repairs::on_freed(std::uint64_t number) {
  if (idle()) return;
  tasks_.erase(number);
  stuck_.erase(number);
}

void Repairs::requeue(std::uint64_t number, Task& task) {
  task.placement = 0;
  task.is_overtaken = false;
  queue_.push_back(number);
}

// The roles cannot change in steps: news must reach a record before any later message does.
void Repairs::apply_news() {
  cancel_placements_with_news();
  stuck_.clear();
  if (holders_.has_bad_news()) {
    placements_.on_loss();
    records_.for_each(
        [this](std::uint64_t number, Record& record) { apply_news_to(number, record); });
  }
  holders_.clear_news();
  start_sweep();
  if (!sweeps_again_ && records_.size() <= kSweptInStep) sweep_some();
}

void Repairs::apply_news_to(std::uint64_t number, Record& record) {
  bool has_news = false;
  for (Location& location : record.locations) {
    const Holders::News news = holders_.news_of(location.holder());
    if (news == Holders::News::kNone) continue;
    has_news = true;
    location.set(role_after(news, location.role()));
    location.set_refused_promotion(false);  // The promotion may never have reached it.
    if (news != Holders::News::kRestarted) continue;
    location.set_demoted(false);
    unseat_if_unlisted(record, location);
  }
  // Last copies do not wait for the sweep, whose earlier repairs could evict them.
  if (has_news && queue_.size() < placements_.most() && has_last_copy_in_cache(record)) {
    look_at(number, record, true);
  }
}

void Repairs::start_sweep() {
  sweeps_again_ = sweep_from_.has_value();
  if (!sweeps_again_) sweep_from_ = 0;
}

// The node that the user chose has ended, and the next under its name is a reader like any other.
// But if no other node has a copy, the scatter may be under way, and meant for the new one.
void Repairs::unseat_if_unlisted(const Record& record, Location& home) const {
  if (!home.is_home() || holders_.is_listed(home.holder())) return;
  const auto is_another = [&](const Location& at) { return &at != &home && at.has_copy(); };
  if (std::ranges::any_of(record.locations, is_another)) home.set_home(false);
}

// How many of `count` objects may get tasks and placements at once.
std::size_t Repairs::step_for(std::size_t count) const {
  const bool is_short = count > kInShortStep && may_grow_ && !may_grow_(kBytesForFullSteps, false);
  return is_short ? kInShortStep : kSweptInStep;
}

void Repairs::sweep_some() {
  if (!sweep_from_) return;
  sweep_from_ = records_.for_some(
      *sweep_from_, step_for(records_.size()),
      [this](std::uint64_t number, const Record& record) { look_at(number, record, true); });
  if (sweep_from_) return;
  if (std::exchange(sweeps_again_, false)) sweep_from_ = 0;
}

bool Repairs::is_working_on(std::uint64_t number) const {
  if (tasks_.contains(number)) return true;
  const Record& record = records_.at(number);
  return (sweep_from_ || record.is_parked) && !stuck_.contains(number) && needs_work(record);
}

void Repairs::cancel_placements_of_freed() {
  const auto is_live = [this](std::uint64_t number) { return tasks_.contains(number); };
  placements_.cancel_if(
      [&](const Placement& placement) { return std::ranges::none_of(placement.numbers, is_live); });
}

void Repairs::retry_stuck() {
  if (stuck_.size() <= step_for(stuck_.size())) {
    for (const auto number : std::exchange(stuck_, {}).numbers())
      look_at(number, records_.at(number));
  } else if (!sweep_from_) {
    stuck_.clear();
    start_sweep();
  }
}

void Repairs::choose_again() {
  queue_.insert(queue_.begin(), choosing_.begin(), choosing_.end());
  choosing_ = std::vector<std::uint64_t>();
}

std::vector<HolderIndex> Repairs::destinations() const {
  if (tasks_.empty()) return {};  // What was being placed has been freed.
  return placements_.destinations();
}

// A placement that finds no copy blames whichever node it asked last. If the home has given way and
// a live holder cannot read its copy, that disk is the reason.
Failure Repairs::why_stuck(std::uint64_t number) const {
  const Failure* stuck = stuck_.find(number);
  if (stuck != nullptr && stuck->code != ErrorCode::kObjectLost) return *stuck;
  const Record& record = records_.at(number);
  const Location* unreadable =
      best_of(record, [](const Location& at) { return at.has_copy() && at.is_unreadable(); });
  if (unreadable != nullptr && std::ranges::none_of(record.locations, &Location::is_home)) {
    return {ErrorCode::kObjectLost, Cause::kDiskFailed, holders_.address(unreadable->holder())};
  }
  if (stuck != nullptr) return *stuck;
  const ErrorCode code = record.damaged ? ErrorCode::kObjectCorrupt : ErrorCode::kObjectLost;
  if (record.locations.empty()) return {code, Cause::kNoCopy, self_.node};
  const HolderIndex home = record.locations.front().holder();
  return {code, holders_.is_down(home) ? Cause::kSilent : Cause::kNoCopy, holders_.address(home)};
}

void Repairs::flush(bool follows_loss) {
  if (!has_work()) return;
  placements_.set_follows_loss(follows_loss);
  static_assert(kSweptInStep == Placements::kMost);
  placements_.limit(step_for(tasks_.size() + placements_.parked()));
  for (std::size_t step = 0; step < kAdvancedInStep && has_work(); ++step) {
    if (const auto parked = placements_.unpark()) {
      resume(*parked);
    } else if (!queue_.empty()) {
      const std::uint64_t number = queue_.front();
      queue_.pop_front();
      if (Task* task = find_in(tasks_, number)) advance(number, *task, records_.at(number));
    }
  }
  placements_.send();
  demotions_.send(holders_, outbox_);
  if (tasks_.empty()) tasks_ = decltype(tasks_)();
  if (idle()) interrupters_.clear();
}

void Repairs::advance(std::uint64_t number, Task& task, Record& record) {
  follow_primaries(task, record);
  if (const Location* copy = task.lacks_primary ? copy_to_promote_first(task, record) : nullptr) {
    return promote(number, task, record, *copy);
  }
  // Which primary gives way depends on their racks, and a last copy is promoted wherever it is.
  const bool has_spare = best_of(record, std::mem_fn(&Location::may_be_surplus)) != nullptr;
  if (has_spare && record.copies > 1 && holders_.have_racks() && !racks_.probe_primaries(record)) {
    return choosing_.push_back(number);
  }
  const auto is_to_confirm = [&](const Location& at) {
    return is_wanted_back(record, at) && !task.was_refused_by(at.holder());
  };
  if (const Location* back = best_of(record, is_to_confirm)) {
    return place(number, record, back->holder(), back->holder(), wire::Keep::kPromoted);
  }
  record.is_being_put = record.is_being_put && !record.is_saved();
  if (record.is_saved()) demote_spares(number, record);
  if (!needs_work(record)) return static_cast<void>(tasks_.erase(number));
  if (record.is_saved()) return give_up(number, task.last_refusal);  // The home is asked later.

  if (place_in_new_rack(number, task, record)) return;
  const auto promotable = [&](const Location& location) {
    return may_promote(record, location, task);
  };
  const auto untried = [&](const Location& location) {
    return location.has_copy() && !task.was_refused_by(location.holder());
  };
  const Location* copy = best_of(record, promotable);
  // A shunned node is short of room or is draining, so a last copy there is in the most danger.
  if (copy == nullptr && !has_live_primary(record)) copy = best_of(record, untried);
  if (copy != nullptr) return promote(number, task, record, *copy);
  const Location* source = best_of(record, std::mem_fn(&Location::has_copy));
  if (source == nullptr) return give_up(number, why_stuck(number));
  copy_elsewhere(number, task, record, source->holder());
}

// Last copies could be evicted while another holder is waited for. Nobody probes a node for its
// cache, so the first may long have been silent. And a restarted one is asked about all that it
// had, which may be millions of objects. Null if the holders can be asked in their usual order.
const Location* Repairs::copy_to_promote_first(const Task& task, const Record& record) {
  constexpr std::size_t kFirstProbed = 16;
  const auto may_be_asked = [&](const Location& at) {
    return at.role() != Role::kAbsent && !holders_.is_down(at.holder()) &&
           !task.was_refused_by(at.holder());
  };
  const auto is_prompt = [&](const Location& at) { return !holders_.is_late(at.holder()); };
  const auto is_at_hand = [&](const Location& at) {
    return may_be_asked(at) && at.has_copy() && !at.is_unreadable();
  };
  auto holders = record.locations | std::views::filter(may_be_asked);
  const Location* copy =
      best_of(record, [&](const Location& at) { return is_at_hand(at) && is_prompt(at); });
  const bool all_have_copies = std::ranges::all_of(holders, &Location::has_copy);
  if (copy == nullptr) return all_have_copies ? nullptr : best_of(record, is_at_hand);
  if (std::ranges::distance(holders) < 2) return nullptr;
  // Each tick probes as many more as have been late, so a thousand silent ones take six.
  const auto probed = kFirstProbed + std::ranges::count_if(holders, std::not_fn(is_prompt));
  for (const Location& at : holders | std::views::filter(is_prompt) | std::views::take(probed)) {
    holders_.expect_prompt_answer(at.holder());
  }
  return all_have_copies && std::ranges::all_of(holders, is_prompt) ? nullptr : copy;
}

// A primary that was in doubt takes its place again if it is the home, or if its stand-in had to
// share a rack. Otherwise one outage of a rack would leave the copies together for good.
bool Repairs::is_wanted_back(const Record& record, const Location& location) const {
  if (!location.may_be_surplus() || !holders_.may_count_on(location)) return false;
  return location.is_home() || racks_.would_spread(record, location);
}

// Copies that can be promoted come first, and then the nodes in line. False if none will do.
bool Repairs::place_in_new_rack(std::uint64_t number, const Task& task, Record& record) {
  if (!holders_.have_racks()) return false;
  const auto is_up = [this](HolderIndex holder) { return !holders_.is_down(holder); };
  if (std::ranges::count_if(task.refused_by, is_up) >= kRefusalsToShareARack) return false;
  const Location* source = best_of(record, std::mem_fn(&Location::has_copy));
  if (source == nullptr || source->role() != Role::kKept) return false;
  const HolderIndex from = source->holder();

  std::vector<HolderIndex> candidates = holders_.line_after(from, Racks::kMostCandidates);
  for (const Location& location : record.locations | std::views::take(Racks::kMostCandidates)) {
    if (may_promote(record, location, task))
      candidates.insert(candidates.begin(), location.holder());
  }
  std::erase_if(candidates, [&](HolderIndex holder) {
    return !is_up(holder) || !task.may_ask(record, holder);
  });
  if (const auto best = task.insists ? next_with_room(task, record, from) : std::nullopt) {
    const Room room = room_at(*best, task, record);
    std::erase_if(candidates, [&](HolderIndex at) { return room_at(at, task, record) > room; });
  }
  const auto [to, awaits_probe] = racks_.choose(record, candidates);
  if (awaits_probe) choosing_.push_back(number);
  if (!to) return awaits_probe;
  const Location* copy = record.find(*to);
  const bool promotes = copy != nullptr && may_promote(record, *copy, task);
  promotes ? promote(number, task, record, *copy)
           : place(number, record, from, *to, keep_at(*to, task, record));
  return true;
}

// Filling the first node in line to the brim would fail its readers, so that is the last resort.
void Repairs::copy_elsewhere(std::uint64_t number, Task& task, Record& record, HolderIndex from) {
  const auto acceptable = [&](HolderIndex holder) { return task.may_ask(record, holder); };
  std::optional<HolderIndex> to = holders_.choose(from, acceptable);
  const std::size_t enough = to && holders_.is_shunned(*to) ? kFewNodes : kMostDeclined;
  if (!task.insists && (!to || task.declined >= enough)) {
    task.insists = true;
    task.look_for_room(holders_.beats());
    task.refused_by.clear();
    task.last_refusal = {};  // To decline is not to be full.
    if (place_in_new_rack(number, task, record)) return;
    to = holders_.choose(from, acceptable);
  }
  if (task.insists && to) to = next_with_room(task, record, from).value_or(*to);
  // Others cannot reach the source, but this node does, or the owner would not have chosen it.
  if (task.unfetched > 1 && acceptable(Holders::kOwnNode)) to = Holders::kOwnNode;
  if (to) return place(number, record, from, *to, keep_at(*to, task, record));
  const Failure too_few{ErrorCode::kNodeUnreachable, Cause::kTooFewNodes, self_.node};
  give_up(number, task.last_refusal ? task.last_refusal : too_few);
}

// A node may have room until it has just said otherwise, or very many others have.
Repairs::Room Repairs::room_at(HolderIndex at, const Task& task, const Record& record) const {
  const bool is_lacking =
      task.declined == kMostDeclined || holders_.lacks_room(at, record, task.looked_at);
  if (!is_lacking || record.has_copy_on(at)) return Room::kNow;
  return holders_.room_may_come(at) ? Room::kSoon : Room::kNone;
}

// None if no node is better than any other.
std::optional<HolderIndex> Repairs::next_with_room(const Task& task, const Record& record,
                                                   HolderIndex from) const {
  const auto next_with = [&](Room room) {
    return holders_.choose(from, [&](HolderIndex at) {
      return room_at(at, task, record) == room && task.may_ask(record, at);
    });
  };
  const std::optional<HolderIndex> now = next_with(Room::kNow);
  return now ? now : next_with(Room::kSoon);
}

// Room that would take each of many objects may not take them all, so an offer waits only at a
// node that lacks room, and such nodes come last.
wire::Keep Repairs::keep_at(HolderIndex to, const Task& task, const Record& record) const {
  if (!task.insists) return wire::Keep::kIfRoomy;
  const bool may_wait = room_at(to, task, record) != Room::kNow || record.has_copy_on(to);
  return may_wait ? wire::Keep::kReplica : wire::Keep::kIfItFits;
}

// Of the suitable locations on live nodes, the one with the most certain Role. Null if there is
// none.
template <class Suitable>
const Location* Repairs::best_of(const Record& record, Suitable suitable) const {
  const Location* best = nullptr;
  for (const Location& location : record.locations) {
    if (holders_.is_down(location.holder()) || !suitable(location)) continue;
    if (best == nullptr || location.role() < best->role()) best = &location;
  }
  return best;
}

bool Repairs::has_live_primary(const Record& record) const {
  const auto is_primary = [](const Location& at) {
    return at.is_known_primary() && !at.is_unreadable();
  };
  return best_of(record, is_primary) != nullptr;
}

bool Repairs::has_last_copy_in_cache(const Record& record) const {
  const auto is_cached = [](const Location& at) { return at.role() == Role::kCached; };
  return !has_live_primary(record) && best_of(record, is_cached) != nullptr;
}

// A shunned holder's copy will do as a source, unless it is unreadable: then only asking finds out
// whether the disk has recovered. One that is unsure has to be asked about too. A node
// outside --peers is promoted only to keep the last copies from being evicted.
bool Repairs::may_promote(const Record& record, const Location& location, const Task& task) const {
  if (location.role() == Role::kKept || task.was_refused_by(location.holder())) return false;
  const bool is_welcome = holders_.may_count_on(location) && !holders_.is_closed(location.holder());
  if (!is_welcome && has_live_primary(record)) return false;
  return location.has_copy() ? !holders_.is_shunned(location.holder()) || location.is_unreadable()
                             : location.role() == Role::kUnsure;
}

// A cached copy that becomes a primary takes room from readers just as a new one does, so its
// holder may decline. It may not if only cached copies are left.
void Repairs::promote(std::uint64_t number, const Task& task, Record& record,
                      const Location& copy) {
  const HolderIndex to = copy.holder();
  if (copy.role() != Role::kCached || !has_live_primary(record)) {
    return place(number, record, to, to, wire::Keep::kPromoted);
  }
  const Location* source = best_of(record, std::mem_fn(&Location::has_copy));
  place(number, record, source->holder(), to, keep_at(to, task, record));
}

// A repair that finds no heap leaves its object short of copies. So the object takes the room for
// its repairs with its second primary, when a refusal only fails its put.
bool Repairs::make_room_in(Record& record) const {
  if (!may_grow_) return true;
  Locations& locations = record.locations;
  if (record.copies > 1 && locations.size() == 1 && !locations.is_wide() &&
      locations.front().is_home()) {
    if (!may_grow_(Locations::kWideBytes, false)) return false;
    locations.widen();
  }
  return locations.growth() == 0 || may_grow_(locations.growth(), false);
}

// The new location is recorded first, since the copy may be made even if its answer is lost.
void Repairs::place(std::uint64_t number, Record& record, HolderIndex from, HolderIndex to,
                    wire::Keep keep) {
  const Flow flow{from, to, keep, wire::size_class(keep, record.size), record.is_being_put};
  if (!placements_.has_room(flow)) return park(number, record, flow);
  if (record.find(to) == nullptr && !make_room_in(record)) {
    return give_up(number, {ErrorCode::kStoreFull, Cause::kNoRoom, self_.node});
  }
  Location& location = record.find_or_add(to);
  if (!holders_.may_count_on(location)) location.set_home(false);
  location.doubt();
  holders_.rely_on(to);
  tasks_.at(number).placement = placements_.add(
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
  if (any) start_sweep();
}

void Repairs::give_up(std::uint64_t number, const Failure& failure) {
  stuck_.add(number, failure);
  tasks_.erase(number);
}

}  // namespace plasmid
