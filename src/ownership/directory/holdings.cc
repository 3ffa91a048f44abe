// What a Directory does only for a job's share, whose holders know more than it does.
#include <algorithm>

#include "ownership/directory/directory.h"
#include "ownership/directory/live_copies.h"
#include "wire/job_messages.h"

namespace plasmid {

void Directory::on_roster(const wire::Roster& roster, std::shared_ptr<const Ring> ring, Time now) {
  if (has_been_frozen(now)) on_time(now);
  const std::size_t racks = holders_.racks_to_spread_over();
  holders_.on_roster(roster, std::move(ring));
  if (holders_.racks_to_spread_over() > racks) repairs_.apply_news();
  schedule(now);
}

void Directory::record_forwarded(const Ref& ref, std::uint8_t copies) {
  Record& made = record(ref);
  made.is_forwarded = made.is_being_put = true;
  if (std::exchange(made.copies, copies) == 1) ++replicated_;
}

HolderIndex Directory::prepare_for(const Address& holder, Time now) {
  const HolderIndex index = holders_.index_of(holder);
  holders_.rely_on(index);
  apply_news();
  schedule(now);
  return index;
}

// The holder's own reports take another path, and may be newer. So whatever they have said stands.
bool Directory::on_forwarded(HolderIndex home, HolderIndex holder,
                             const wire::ForwardedCopy& copy) {
  Record* record = records_.find(copy.number);
  if (record == nullptr) return false;
  const Location* known = record->find(holder);
  const std::uint64_t* relisted = find_in(relisted_below_, holder);
  const bool is_refuted = known != nullptr ? known->role() != Role::kKept
                                           : relisted != nullptr && copy.number < *relisted;
  const bool counts = copy.incarnation != 0 && !is_refuted && !holders_.is_down(holder) &&
                      holders_.is_listed(holder) && (known != nullptr || !record->is_saved());
  if (!record->is_forwarded || !counts) {
    if (known == nullptr) record->find_or_add(holder).doubt();
    repairs_.look_at(copy.number, *record);
    return true;
  }
  if (known == nullptr) record->locations.add({holder, Role::kKept});
  for (Location& at : record->locations) {
    if (at.role() == Role::kKept && (at.holder() == holder || at.holder() == home))
      at.make_witness();
  }
  if (std::ranges::count_if(record->locations, &Location::is_witness) < record->copies ||
      LiveCopies(holders_, *record).could_spread()) {
    return true;  // The put's Replicate has the rest made.
  }
  record->is_forwarded = record->is_being_put = false;
  for (const Location& at : record->locations) {
    if (at.is_witness()) holders_.guard(at.holder());
  }
  repairs_.look_at(copy.number, *record);
  return true;
}

bool Directory::on_holdings(const Address& holder, std::span<const wire::Holding> holdings,
                            bool is_anew, std::uint8_t copies, Time now) {
  const HolderIndex reporter = holders_.index_of(holder);
  const bool is_known = !reporters_.insert(reporter).second || next_number_ > 1;
  if (is_anew && is_known) holders_.on_emptied(reporter);
  if (is_anew && next_number_ > 1) relisted_below_[reporter] = next_number_;
  if (holders_.is_down(reporter)) holders_.check(reporter);
  drops_.on_heard(holder, now);
  apply_news();
  bool is_all_recorded = true;
  for (const auto& [number, size, checksum, change, is_at_home] : holdings) {
    const bool is_held = change != wire::Change::kGone && change != wire::Change::kDamaged;
    Record* record = records_.find(number);
    if (record == nullptr && !is_held) continue;
    if (record == nullptr) {
      record = &records_[number];
      record->size = size & Record::kSizeMask;
      record->checksum = checksum;
      record->copies = std::max<std::uint8_t>(copies, 1);
      bytes_ += record->size;
      if (copies > 1) ++replicated_;
    }
    if (change == wire::Change::kHeld && declines(*record, reporter, now)) {
      is_all_recorded = false;
      continue;
    }
    const Location* known = record->find(reporter);
    if (change == wire::Change::kDamaged ||
        (change == wire::Change::kUnreadable && known != nullptr && !known->is_unreadable())) {
      recall_the_declined();
    }
    const bool may_yet_be_named = record->is_forwarded && (known == nullptr || !known->is_home());
    is_held ? note_role(number, *record, reporter, change) : record->forget(reporter);
    if (!is_held && may_yet_be_named) record->find_or_add(reporter);
    if (change == wire::Change::kKept && is_at_home != 0) record->find(reporter)->set_home(true);
    if (change == wire::Change::kDamaged && record->kept() == 0) record->damaged = true;
    doubt_if_down(*record);
    repairs_.on_reported(number, reporter, wire::is_sound(change));
    repairs_.look_at(number, *record);
  }
  schedule(now);
  return is_all_recorded;
}

// A primary may have been ordered by another steward, or by a draining holder. If it is one too
// many, that holder's gives way.
void Directory::note_role(std::uint64_t number, Record& record, HolderIndex holder,
                          wire::Change change) {
  Location& location = record.find_or_add(holder);
  const bool was_replaced =
      location.is_unreadable() && location.is_demoted() && location.has_copy();
  location.set_unreadable(change == wire::Change::kUnreadable);
  if (change == wire::Change::kUnreadable) {
    // A holder answers each Demote with a report, which must not bring another Demote.
    if (!was_replaced) location.step_down(false);
    return;
  }
  if (change != wire::Change::kKept) {
    // The source of a put that this node passes on is pinned, so it is as safe as a primary.
    if (record.is_being_put && holder == Holders::kOwnNode && location.may_be_surplus())
      return location.note_copy();
    if (location.is_known_primary()) repairs_.on_leaving(number, holder);
    location.set(Role::kCached);
    location.set_demoted(false);
    return location.set_home(false);
  }
  holders_.rely_on(holder);
  if (record.copies > 1) holders_.guard(holder);
  record.damaged = false;
  if (location.role() == Role::kKept) return;
  for (Location& other : record.locations) {
    const bool may_give_way =
        other.role() == Role::kKept && (holders_.is_closed(other.holder()) ||
                                        (holders_.is_shunned(other.holder()) && !other.is_home()));
    if (may_give_way && record.is_saved()) other.step_down(true);
  }
  location.set(record.is_saved() || !holders_.may_count_on(location) ? Role::kSpare : Role::kKept);
  location.set_known_primary(true);
}

void Directory::name_witnesses(const wire::In<wire::Leaving>& leaving) {
  apply_news();
  const HolderIndex holder = holders_.index_of(leaving.route.node);
  // The view may hear of its drain only after the new primary has reported.
  if (!holders_.is_closed(holder)) holders_.shun(holder);
  Demotions answer;
  for (const std::uint64_t number : leaving.items) {
    Record* record = records_.find(number);
    if (Location* own = record == nullptr ? nullptr : record->find(holder)) own->set_home(false);
    answer.add(holder, number, record);
  }
  answer.send(holders_, outbox_);
}

bool Directory::has_copy_at_hand(std::uint64_t number) const {
  const Record* record = records_.find(number);
  return record != nullptr && has_copy_at_hand(*record);
}

void Directory::name_holders(Ref& ref, const Record& record) const {
  int named = 0;
  for (const Role role : {Role::kKept, Role::kSpare, Role::kCached, Role::kUnsure}) {
    for (const Location& location : record.locations) {
      if (location.role() != role || named == 2) continue;
      const Address& holder = holders_.address(location.holder());
      named++ == 0 ? static_cast<void>(ref.home = holder) : ref.set_second(holder);
    }
  }
}

}  // namespace plasmid
