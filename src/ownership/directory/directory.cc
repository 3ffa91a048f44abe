#include "ownership/directory/directory.h"

#include <algorithm>
#include <ranges>

#include "base/layout.h"
#include "ownership/directory/live_copies.h"

namespace plasmid {
namespace {

// The owner's other work, and its client's other threads, get their turn meanwhile.
constexpr Duration kBetweenSweepSteps = std::chrono::milliseconds(1);

}  // namespace

Directory::Directory(const wire::Route& self, Duration timeout, Buffer& outbox, MayGrow may_grow,
                     MayRepair may_repair)
    : self_(self),
      timeout_(timeout),
      outbox_(outbox),
      may_grow_(std::move(may_grow)),
      drops_(self, timeout, outbox),
      holders_(self, outbox),
      repairs_(self, records_, holders_, outbox, may_grow_, std::move(may_repair)),
      replications_(records_, holders_, repairs_, outbox),
      beats_(timeout, kAskAfter) {}

void Directory::issue(Ref& ref) {
  ref.id = {self_.owner, reserve(1)};
  ref.owner_node = self_.node;
  record(ref);
}

Record& Directory::record(const Ref& ref) {
  const HolderIndex home = holders_.index_of(ref.home);
  holders_.rely_on(home);
  Record& record = records_[ref.id.number];
  bytes_ -= record.size;
  record.size = ref.size & Record::kSizeMask;
  bytes_ += record.size;
  record.checksum = ref.checksum;
  Location& location = record.find_or_add(home);
  location.set(Role::kKept);
  location.set_home(true);
  return record;
}

void Directory::abandon(std::span<const std::uint64_t> numbers, Time now) {
  free(numbers, std::nullopt, now);
  schedule(now);
}

bool Directory::are_only_here(std::span<const std::uint64_t> numbers) {
  const HolderIndex here = holders_.index_of(self_.node);
  return std::ranges::all_of(numbers, [&](std::uint64_t number) {
    const Record* record = records_.find(number);
    return record != nullptr && record->copies == 1 && record->locations.size() == 1 &&
           record->locations[0].holder() == here;
  });
}

bool Directory::on_message(const wire::Message& message, Time now) {
  if (has_been_frozen(now)) on_time(now);
  const bool understood =
      wire::NoticeKinds::include(message) ? on_notice(message, now) : on_request(message, now);
  schedule(now);
  return understood;
}

bool Directory::on_notice(const wire::Message& message, Time now) {
  return wire::NoticeKinds::dispatch(
      message,
      wire::Cases{
          [&](const wire::Ping&) { wire::append(outbox_, wire::Pong{records_.size()}); },
          [&](const wire::Probed& probed) { on_probed(probed, now); },
          [&](const wire::Overdue& late) { holders_.check(holders_.index_of(late.route.node)); },
          [&](const wire::LinkLost& lost) {
            holders_.on_link_lost(lost.route.node);
            repairs_.on_link_lost(lost.route.node);
          },
          [&](const wire::Restarted& restarted) { on_restarted(restarted.route); },
          [&](const wire::In<wire::Roster>& roster) {
            on_roster(roster, std::make_shared<const Ring>(roster.items), now);
          },
          [&](const wire::In<wire::Placed>& placed) {
            apply_news();
            return repairs_.on_placed(placed);
          },
      });
}

// The news may be of a second node with the same name, which then denies the first one's copies.
// When the first is heard again, that looks like another restart, and it must say what it has.
void Directory::on_restarted(const wire::Route& holder) {
  holders_.on_restarted(holder.node);
  if (!records_.empty()) wire::append(outbox_, wire::Drop{holder, 0}, {});
}

void Directory::on_probed(const wire::Probed& probed, Time now) {
  const HolderIndex holder = holders_.index_of(probed.route.node);
  holders_.on_probed(holder, probed);
  if (probed.has_timed_out != 0 && !records_.empty()) holders_.on_timed_out(holder);
  repairs_.choose_again();
  if (probed.is_alive == 0) return drops_.on_silent(probed.route.node, now);
  holders_.on_rack(holder, probed.rack);
  drops_.on_heard(probed.route.node, now);
}

bool Directory::on_request(const wire::Message& message, Time now) {
  const wire::Cases handle{
      [&](const wire::In<wire::Report>& report) { on_report(report); },
      [&](const wire::Dropped& dropped) { drops_.on_dropped(dropped); },
      [&](const wire::In<wire::Locate>& locate) {
        answer(locate, [](std::uint64_t /*number*/, bool is_known) { return !is_known; });
      },
      [&](const wire::In<wire::Free>& request) {
        free(request.items, wire::Freed{request.route, request.tag}, now);
      },
      [&](const wire::In<wire::Lookup>& lookup) {
        wire::append(outbox_, wire::Listed{lookup.route, lookup.tag}, look_up(lookup, now));
      },
      [&](const wire::In<wire::Replicate>& request) { on_replicate(request); },
      [&](const wire::In<wire::CopyPlan>& plan) { holders_.copy_plans().on_plan(plan); },
      [&](const wire::In<wire::Leaving>& leaving) { on_leaving(leaving, now); },
      [&](const wire::Advancing& advancing) { on_advancing(advancing); },
      [&](const wire::CheckHolders& request) { holder_checks_.add(request); },
      [&](const wire::AskCensus& request) { on_census(request); },
  };
  return wire::ToOwnerKinds::dispatch(message, [&](const auto& request) {
    // Only an answer is proof of life: a node's own requests arrive though nothing reaches it.
    const HolderIndex sender = holders_.index_of(request.route.node);
    if (holders_.is_down(sender)) holders_.check(sender);
    drops_.on_heard(request.route.node, now);
    apply_news();
    handle(request);
  });
}

void Directory::on_report(const wire::In<wire::Report>& report) {
  const HolderIndex reporter = holders_.index_of(report.route.node);
  if (report.has_dropped_all != 0) {
    holders_.on_emptied(reporter);
    apply_news();
  }
  Drops::Numbers freed;
  for (const auto& [number, change] : report.items) {
    const bool held = change != wire::Change::kGone && change != wire::Change::kDamaged;
    Record* record = records_.find(number);
    if (record == nullptr) {
      if (held) freed.push_back(number);
      continue;
    }
    if (!held) {
      record->forget(reporter);
    } else if (!wire::is_sound(change)) {
      record->find_or_add(reporter).step_down(false);
    } else {
      Location& location = record->find_or_add(reporter);
      location.note_copy();
      // A stopping node has handed it a primary, which is to be counted or else demoted.
      if (change == wire::Change::kKept && location.role() == Role::kCached) location.doubt();
    }
    const bool is_unreadable = change == wire::Change::kUnreadable;
    if (held) record->find(reporter)->set_unreadable(is_unreadable);
    if (change == wire::Change::kDamaged && record->kept() == 0) record->damaged = true;
    doubt_if_down(*record);
    repairs_.on_reported(number, reporter, wire::is_sound(change));
    repairs_.look_at(number, *record);
  }
  const bool renews = drops_.collect_unacknowledged(report.route.node, freed);
  wire::append(outbox_, wire::Confirm{report.route, report.round, renews ? 1U : 0U}, freed);
}

bool Directory::has_copy_at_hand(const Record& record) const {
  return std::ranges::any_of(record.locations, [this](const Location& at) {
    return at.has_copy() && !at.is_unreadable() && !holders_.is_down(at.holder());
  });
}

// What may be an object's last copy takes another location's place, or heap that reads could have.
// It never takes more, since a node that runs out of memory loses every object.
bool Directory::declines(Record& record, HolderIndex holder, Time now) {
  const std::size_t growth = record.locations.growth();
  if (!may_grow_ || growth == 0 || record.find(holder) != nullptr) return false;
  if (may_grow_(growth, Layout(record.size).is_small())) return false;
  const bool may_be_last = !has_copy_at_hand(record);
  if (may_be_last && (vacate_location(record, now) || may_grow_(growth, false))) return false;
  declined_.insert(holder);
  return true;
}

// Forgets a node that had no copy, or else a cached copy that is out of reach. No free would reach
// that copy, so its holder must report all that it has before its lease is renewed.
bool Directory::vacate_location(Record& record, Time now) {
  Location* place = std::ranges::find(record.locations, Role::kAbsent, &Location::role);
  if (place == record.locations.end()) {
    place = std::ranges::find_if(record.locations, [this](const Location& at) {
      return at.role() == Role::kCached && holders_.is_down(at.holder());
    });
    if (place == record.locations.end()) return false;
    unrecorded_.insert(place->holder());
    drops_.ask_to_report_all(holders_.address(place->holder()), now);
  }
  record.locations.erase(place);
  return true;
}

// A declined copy may be the last after a loss.
void Directory::recall_the_declined() {
  for (const HolderIndex holder : std::exchange(declined_, {})) {
    wire::append(outbox_, wire::Drop{holders_.route_to(holder), 0}, {});
  }
}

// An object may be scattered to a node that is taken for dead. If that node fails again before it
// has answered a probe, no news comes of it.
void Directory::doubt_if_down(Record& record) const {
  if (!holders_.any_down()) return;
  for (Location& location : record.locations) {
    if (location.role() == Role::kKept && holders_.is_down(location.holder())) {
      location.set(Role::kSpare);
    }
  }
}

void Directory::answer(const wire::In<wire::Locate>& locate, const IsFreed& is_freed) {
  std::vector<wire::Whereabouts> found;
  std::uint16_t index = 0;
  for (const std::uint64_t number : locate.items | std::views::take(wire::kMostItems)) {
    const std::size_t before = found.size();
    const Record* record = records_.find(number);
    if (is_freed(number, record != nullptr)) {
      found.push_back({index});
      record = nullptr;
    }
    for (std::size_t i = 0; record != nullptr && i < record->locations.size(); ++i) {
      const Location& location = record->locations[i];
      // A firewall may refuse for a moment, so such a primary is named until it has been replaced.
      const bool may_be_back_soon = location.role() == Role::kSpare && !record->is_saved() &&
                                    holders_.may_be_back_soon(location.holder());
      const bool is_credible = location.role() == Role::kKept || may_be_back_soon ||
                               (location.has_copy() && !holders_.is_down(location.holder()));
      const wire::Whereabouts place{index, holders_.address(location.holder())};
      if (is_credible && !place.is_freed()) found.push_back(place);  // No node has that address.
    }
    if (found.size() > wire::kMostItems) {
      found.resize(index == 0 ? wire::kMostItems : before);
      if (index > 0) break;
    }
    ++index;
  }
  wire::append(outbox_, wire::Located{locate.route, locate.tag, index}, found);
}

// A search is also told of holders that this owner takes for dead, since the reader may reach them.
// A Lookup means that a reader is in trouble, so the primaries are probed too, and so is any node
// that may have restarted and lost its cache.
std::vector<wire::Listing> Directory::look_up(const wire::In<wire::Lookup>& lookup, Time now) {
  apply_news();
  std::map<std::pair<HolderIndex, bool>, std::vector<std::uint64_t>> found;
  std::vector<wire::Listing> listings;
  holders_.check_the_disconnected();
  for (const auto& [number, most_holders] : lookup.items) {
    const Record* record = records_.find(number);
    if (record == nullptr) {
      listings.push_back({wire::Fate::kFreed, 1});
      continue;
    }
    const std::size_t count = record->locations.size();
    if (most_holders < count && !random_)
      random_ = std::make_unique<Random>(static_cast<std::uint64_t>(self_.owner));
    const std::size_t first = most_holders < count ? random_->below(count) : 0;
    std::size_t passed = 0;
    std::size_t named = 0;
    for (; passed < count && named < most_holders; ++passed) {
      const Location& location = record->locations[(first + passed) % count];
      if (location.role() == Role::kAbsent) continue;
      if (location.may_be_primary()) holders_.check(location.holder());
      found[{location.holder(), location.has_copy()}].push_back(number);
      ++named;
    }
    for (const HolderIndex holder : unrecorded_ | std::views::take(most_holders - named)) {
      std::vector<std::uint64_t>& numbers = found[{holder, true}];
      if (numbers.empty() || numbers.back() != number) numbers.push_back(number);
    }
    const bool is_complete = passed == count && named + unrecorded_.size() <= most_holders;
    listings.push_back({record->damaged ? wire::Fate::kDamaged : wire::Fate::kLive, is_complete});
  }
  for (const auto& [where, numbers] : found) {
    const auto [holder, has_copy] = where;
    wire::append(outbox_, wire::Found{lookup.route, holders_.address(holder), !has_copy}, numbers);
  }
  schedule(now);
  return listings;
}

// The objects have just been saved at their homes. That is newer than any belief that a home is
// dead or has no copy, so such a home is asked again.
void Directory::on_replicate(const wire::In<wire::Replicate>& request) {
  const auto copies = static_cast<std::uint8_t>(std::min(request.copies, wire::kMostCopies));
  holders_.check_the_dead();
  for (const std::uint64_t number : request.items) {
    Record* record = records_.find(number);
    if (record == nullptr) continue;
    const bool was_forwarded = record->is_forwarded;
    record->is_forwarded = false;
    record->is_being_put = record->kept() < copies || (record->is_being_put && !was_forwarded) ||
                           (was_forwarded && LiveCopies(holders_, *record).could_spread());
    if (copies <= record->copies && !was_forwarded) continue;
    if (copies > record->copies && std::exchange(record->copies, copies) == 1) ++replicated_;
    for (Location& location : record->locations) {
      if (location.role() == Role::kAbsent) location.set(Role::kUnsure);
      if (location.role() != Role::kKept) continue;
      holders_.guard(location.holder());
      if (!holders_.is_down(location.holder())) continue;
      location.set(Role::kSpare);
      holders_.check(location.holder());
    }
    repairs_.look_at(number, *record);
  }
  replications_.add(request,
                    std::chrono::milliseconds(request.age_ms) / ticks_length(timeout_, kAskAfter));
}

// A drain's destinations must allow for a loss that only some other owner could know of. They are
// told once in a timeout, since each time costs them a round of questions.
void Directory::on_leaving(const wire::In<wire::Leaving>& leaving, Time now) {
  const bool is_draining = leaving.is_in_service == 0;
  if (is_draining && now >= warn_again_at_) {
    warn_again_at_ = now + timeout_;
    repairs_.warn_of_loss();
  }
  const HolderIndex holder = holders_.index_of(leaving.route.node);
  if (is_draining) holders_.shun(holder);
  Demotions answer;
  for (const std::uint64_t number : leaving.items) {
    Record* record = records_.find(number);
    if (record != nullptr && leaving.has_no_copies == 0 &&
        !has_one_witness(*record, holder, leaving)) {
      discount(*record, holder, leaving);
      if (is_draining) repairs_.on_leaving(number, holder);
      repairs_.look_at(number, *record);
      const Location* own = record->find(holder);
      if (!record->is_saved() || (own != nullptr && own->may_be_surplus() && !own->is_home())) {
        continue;  // Repairs will answer.
      }
    }
    answer.add(holder, number, record);
  }
  answer.send(holders_, outbox_);
}

// A draining holder asks for further copies only once its last copies have found room.
bool Directory::has_one_witness(const Record& record, HolderIndex holder,
                                const wire::Leaving& leaving) const {
  if (leaving.wants_one == 0) return false;
  std::size_t witnesses = 0;
  for (const Location& at : record.locations) {
    if (at.role() != Role::kKept || at.holder() == holder) continue;
    if (holders_.is_down(at.holder()) || holders_.is_closed(at.holder())) return false;
    ++witnesses;
  }
  return witnesses > 0 && witnesses < record.copies;
}

// Takes the role of primary from the holders that cannot be witnesses, so that Repairs replaces
// them. The leaving copy is recorded, since it may be the only source. If it is cache, and would
// take heap that is limited, it is left to the holder's report, which the owner can decline.
void Directory::discount(Record& record, HolderIndex holder, const wire::Leaving& leaving) {
  if (leaving.has_no_primaries == 0) record.find_or_add(holder).step_down(true);
  if (!may_grow_ || record.locations.growth() == 0) record.find_or_add(holder);
  for (Location& at : record.locations) {
    const bool counts = at.holder() != holder && !holders_.is_down(at.holder()) &&
                        holders_.may_count_on(at) &&
                        holders_.address(at.holder()) != leaving.doubted;
    if (at.role() == Role::kKept && !counts) at.set(Role::kSpare);
  }
  Location* own = record.find(holder);
  if (own == nullptr) return;
  own->note_copy();
  own->set_demoted(false);
  if (leaving.is_in_service != 0) return;
  own->set_home(false);
  if (!record.is_saved()) own->doubt();
}

// A node that drains is shunned, for as long as it keeps asking.
void Directory::on_advancing(const wire::Advancing& advancing) {
  // A node that is over its quota takes all the bytes before it refuses, so they prove nothing.
  if (advancing.is_over_quota != 0) return;
  if (advancing.bytes > 0) replications_.on_advancing(advancing.number);
  const Record* record = records_.find(advancing.number);
  for (std::size_t i = 0; record != nullptr && i < record->locations.size(); ++i) {
    const HolderIndex holder = record->locations[i].holder();
    if (!record->locations[i].has_copy() || holders_.is_down(holder)) continue;
    if (!holders_.is_shunned(holder)) continue;
    wire::append(outbox_,
                 wire::Advanced{holders_.route_to(holder), advancing.number, advancing.bytes});
  }
}

void Directory::on_census(const wire::AskCensus& request) {
  const wire::Census census{request.route, request.tag, records_.size(), bytes_};
  std::vector<Ref> some;
  for (const std::uint64_t number : records_.some(wire::kMostInCensus)) {
    const Record& record = records_.at(number);
    const Address& home =
        record.locations.empty() ? self_.node : holders_.address(record.locations[0].holder());
    some.push_back({{self_.owner, number}, record.size, record.checksum, self_.node, home});
  }
  wire::append(outbox_, census, some);
}

void Directory::free(std::span<const std::uint64_t> numbers, std::optional<wire::Freed> answer,
                     Time now) {
  for (; numbers.size() > wire::kMostItems; numbers = numbers.subspan(wire::kMostItems)) {
    free(numbers.first(wire::kMostItems), std::nullopt, now);
  }
  Map<Address, Drops::Places> by_holder;
  for (std::size_t place = 0; place < numbers.size(); ++place) {
    const std::uint64_t number = numbers[place];
    Record* record = records_.find(number);
    if (record == nullptr) continue;
    for (const Location& location : record->locations) {
      by_holder[holders_.address(location.holder())].push_back(static_cast<std::uint16_t>(place));
    }
    if (record->copies > 1) --replicated_;
    repairs_.on_freed(number, *record);
    bytes_ -= record->size;
    records_.erase(number);
  }
  if (records_.empty()) unrecorded_.clear();
  drops_.send(numbers, by_holder, answer, now);
}

// A holder's death or restart must reach the records before any later message does.
void Directory::apply_news() {
  if (!holders_.has_news()) return;
  if (holders_.has_bad_news()) {
    is_loss_new_ = true;
    recall_the_declined();
  }
  repairs_.apply_news();
}

void Directory::on_frozen(Time now) {
  holders_.doubt_the_guarded();
  for (const HolderIndex holder : repairs_.destinations()) holders_.doubt(holder);
  schedule(now);
}

void Directory::on_time(Time now) {
  drops_.on_time(now);
  if (has_been_frozen(now)) on_frozen(now);
  if (beats_.take_tick(now)) beat();
  if (ticks_.take_tick(now)) {
    holders_.tick();
    holder_checks_.tick();
  }
  apply_news();
  if (repairs_.can_sweep()) repairs_.sweep_some();
  if (std::exchange(is_loss_new_, false)) lost_at_ = now;
  repairs_.flush(now < lost_at_ + promotion_grace(timeout_));
  replications_.flush();
  holder_checks_.flush();
  if (std::exchange(told_, lacking()) != lacking()) wire::append(outbox_, told_);
  schedule(now);
  const bool has_steps =
      repairs_.can_sweep() || repairs_.has_work() || holder_checks_.is_scanning();
  due_ = has_steps ? now + kBetweenSweepSteps : kNever;
}

void Directory::beat() {
  repairs_.cancel_placements_of_freed();
  if (records_.empty()) holders_.stop_watching();
  holders_.beat(replicated_ > 0);
  for (const HolderIndex holder : repairs_.destinations()) {
    holders_.check(holder);
    if (holders_.is_overdue(holder)) holders_.scout_beyond(holder);
  }
  repairs_.choose_again();
  repairs_.sweep_some();  // So that puts which keep the queue full cannot stop a sweep.
  replications_.beat();
  if (++beat_count_ % (kTicksPerTimeout / kAskAfter) == 0) repairs_.retry_stuck();
}

void Directory::schedule(Time now) {
  const bool has_calls = !replications_.idle() || !holder_checks_.idle();
  if (holders_.has_news() || repairs_.has_work() || repairs_.can_sweep() || has_calls) due_ = now;
  if (told_ != lacking()) due_ = now;
  ticks_.run_if(holders_.needs_tick() || holder_checks_.needs_tick(), now);
  // Beats tell a worker that it has been frozen, and the last one ends the guards.
  const bool guards = holders_.is_guarding() && (notices_pauses_ || replicated_ == 0);
  beats_.run_if(guards || !holders_.idle() || !repairs_.idle() || has_calls, now);
}

}  // namespace plasmid
