#include "cluster/membership/view.h"

#include <bit>

#include "base/bytes.h"

namespace plasmid::membership {
namespace {

bool has_majority(const Record& record) { return std::popcount(record.accusers) > int{kRings / 2}; }

std::uint64_t hash_of(const Address& address) { return checksum_of(bytes_of(address)); }

// After the first three, any total order would do.
auto rank_of(const Record& record) {
  return std::tuple(record.term, record.lapses, record.counter, record.incarnation,
                    record.flags & ~Record::kDown, record.rack, record.room, record.spare);
}

}  // namespace

State Member::state() const {
  if (record.has(Record::kGone)) return State::kGone;
  if (record.has(Record::kDown) || is_retired()) return State::kDown;
  if (record.has(Record::kDraining)) return State::kDraining;
  return has_majority(record) ? State::kSuspect : State::kUp;
}

bool Member::is_suspect() const { return has_majority(record); }

std::uint64_t Member::room() const {
  return record.room == 0 ? 0 : std::uint64_t{1} << std::min(record.room - 1, 63);
}

const Member* View::find(const Address& address) const {
  if (const auto found = members_.find(address); found != members_.end()) return &found->second;
  const auto found = retired_.find(address);
  return found == retired_.end() ? nullptr : &found->second;
}

Member& View::member_at(const Address& address) {
  if (Member* retired = find_in(retired_, address)) return *retired;
  const auto [entry, is_new] = members_.try_emplace(address);
  if (is_new) {
    entry->second = {.record = {.address = address}, .hash = hash_of(address)};
    account(entry->second.record, true);
    changed_.insert(address);
  }
  return entry->second;
}

// Hearsay that a member is down starts this node's own count, so the member has time to refute what
// the other side of a partition has concluded.
View::News View::merge(Record record) {
  record.accusers &= (1U << kRings) - 1;
  last_stamp_ = std::max(last_stamp_, record.stamp);
  if (record.has(Record::kGone)) return bury(record);
  if (is_gone(record.address, record.incarnation)) return News::kNone;
  const Member* known = find(record.address);
  const Record old = known == nullptr ? Record{} : known->record;
  if (old.has(Record::kGone) ? record.incarnation == 0 || record.term < old.term
                             : rank_of(record) < rank_of(old)) {
    return News::kNone;
  }
  const bool is_first = old.counter == 0 && record.counter > 0 && record.has(Record::kDown);
  record.flags &= ~Record::kDown;
  if (known != nullptr && rank_of(record) == rank_of(old)) {
    record.accusers |= old.accusers;
    record.stamp = std::max(record.stamp, old.stamp);
    record.flags = old.flags;
    if (record == old) return News::kNone;
  }
  if (is_first && has_majority(record)) record.flags |= Record::kDown;
  replace(member_at(record.address), record);
  refile(record.address);
  forget_oldest();
  const bool is_minor = known != nullptr && record.incarnation == old.incarnation &&
                        record.lapses == old.lapses && record.accusers == old.accusers &&
                        record.flags == old.flags;
  return is_minor ? News::kMinor : News::kMajor;
}

Record View::tombstone_of(const Life& life, const Tombstone& kept) {
  return {.incarnation = life.second,
          .term = kept.term,
          .stamp = kept.stamp,
          .address = life.first,
          .flags = Record::kGone};
}

View::News View::bury(const Record& tombstone) {
  const Address& address = tombstone.address;
  const auto [entry, is_new] = tombstones_.try_emplace({address, tombstone.incarnation});
  const Record before = tombstone_of(entry->first, entry->second);
  Member& member = member_at(address);
  Record kept = before;
  kept.stamp = std::max(before.stamp, tombstone.stamp);
  kept.term = std::max(before.term, tombstone.term);
  if (member.record.incarnation == kept.incarnation)
    kept.term = std::max(kept.term, member.record.term);
  entry->second = {kept.stamp, kept.term};
  const bool is_news = is_new || kept != before;
  if (!is_new) account(before, false);
  account(kept, true);
  if (is_new) changed_.insert(address);
  if (is_new && tombstone.has(Record::kStopping)) member.handed_on_at = member.drained_at = now_;
  if (tombstone.has(Record::kStopping) && member.record.incarnation == kept.incarnation)
    member.stopping_since = std::min(member.stopping_since, now_);
  if (!member.is_heard_of() || member.record.incarnation == kept.incarnation ||
      member.record.term < kept.term) {
    replace(member, kept);
  }
  refile(address);
  forget_oldest();
  return is_news && is_gone(address, kept.incarnation) ? News::kMajor : News::kNone;
}

// A member that is gone is accounted for by its tombstone.
void View::replace(Member& member, const Record& record) {
  const Member before = member;
  if (!before.record.has(Record::kGone)) account(before.record, false);
  member.record = record;
  if (!record.has(Record::kGone)) account(record, true);
  const bool is_same_life = before.record.incarnation == record.incarnation;
  if (before.record.has(Record::kDraining) && (!is_same_life || record.has(Record::kGone)))
    member.handed_on_at = member.drained_at = now_;
  if (before.record.term != 0 && before.record.term < record.term &&
      !before.record.has(Record::kGone))
    succeeded_.insert(record.address);
  if (!before.record.has(Record::kGone) &&
      (record.has(Record::kGone) || (before.is_heard_of() && !is_same_life))) {
    member.handed_on_at = now_;  // Until note_recorded().
  }
  if (!is_same_life) member.stopping_since = kNever;
  if (record.has(Record::kStopping))
    member.stopping_since = std::min(member.stopping_since, is_same_life ? now_ : Time::min());
  const bool is_counted = has_majority(record) && !member.is_absent();
  if (!is_counted || !is_same_life || before.record.counter != record.counter) {
    suspected_for_.erase(record.address);
    if (std::exchange(member.lingers, false)) changed_.insert(record.address);
  }
  if (is_counted) suspected_for_.try_emplace(record.address, 0);
  if (member.is_absent() && !before.is_absent()) member.absent_since = now_;
  if (!member.is_absent() && before.is_absent() && before.is_heard_of() &&
      could_own(record.incarnation, OwnerId{before.record.incarnation})) {
    member.returned_at = now_;
  }
  if (!is_same_life && !member.is_absent() && before.is_heard_of()) member.restarted_at = now_;
  if (!is_same_life || before.state() != member.state() || before.record.lapses != record.lapses) {
    changed_.insert(record.address);
  }
}

void View::note_recorded(const Record& record) {
  Member* member = find_in(members_, record.address);
  if (member != nullptr && member->record.incarnation == record.incarnation &&
      member->record.has(Record::kGone) == record.has(Record::kGone)) {
    member->handed_on_at = member->drained_at;
  }
}

void View::refile(const Address& address) {
  const bool is_retired = find(address)->is_retired() && address != self_;
  auto& from = is_retired ? members_ : retired_;
  const auto misplaced = from.find(address);
  if (misplaced == from.end()) return;
  (is_retired ? retired_ : members_).insert(*misplaced);
  from.erase(misplaced);
}

void View::account(const Record& record, bool is_added) {
  Record shared = record;
  shared.flags &= ~Record::kDown;
  const std::uint64_t checksum = checksum_of(bytes_of(shared));
  digests_[hash_of(record.address) % kParts] ^= checksum;
  digest_ ^= checksum;
  if (!record.has(Record::kGone) && !record.is_retired()) return;
  const Absence absence{record.stamp, record.address, record.incarnation,
                        record.has(Record::kGone)};
  is_added ? static_cast<void>(absences_.insert(absence))
           : static_cast<void>(absences_.erase(absence));
}

void View::forget_oldest() {
  while (absences_.size() > most_absent_) {
    const auto [stamp, address, incarnation, is_tombstone] = *absences_.begin();
    absences_.erase(absences_.begin());
    if (is_tombstone) {
      const auto tombstone = tombstones_.find({address, incarnation});
      account(tombstone_of(tombstone->first, tombstone->second), false);
      tombstones_.erase(tombstone);
    }
    const Member* member = find(address);
    if (member == nullptr || member->record.incarnation != incarnation) continue;
    // It keeps its own place, but not a retirement that all others have forgotten.
    if (address == self_ && !is_tombstone) replace(member_at(self_), {.address = self_});
    forget(address);
  }
}

void View::forget(const Address& address) {
  const Member* member = find(address);
  if (member == nullptr || address == self_) return;
  if (member->state() != State::kGone) account(member->record, false);
  members_.erase(address);
  retired_.erase(address);
  suspected_for_.erase(address);
  changed_.insert(address);
}

void View::tick() {
  std::vector<Address> down;
  for (auto& [address, ticks] : suspected_for_) {
    if (!std::exchange(members_.at(address).lingers, true)) changed_.insert(address);
    if (++ticks >= kDownAfter) down.push_back(address);
  }
  for (const Address& address : down) {
    Member& member = members_.at(address);
    Record record = member.record;
    record.flags |= Record::kDown;
    replace(member, record);
  }
}

bool View::has_ended(const Address& node, OwnerId owner) const {
  for (auto at = tombstones_.lower_bound({node, 0}); at != tombstones_.end(); ++at) {
    const auto& [address, incarnation] = at->first;
    if (address != node) break;
    if (incarnation == 0 || !could_own(incarnation, owner)) continue;
    const Member* now = find(node);
    return now == nullptr || now->state() == State::kGone ||
           !could_own(now->record.incarnation, owner);
  }
  return false;
}

// Tombstones come first, so that no record of theirs displaces a living one.
std::vector<Record> View::records_unlike(const Digests& theirs) const {
  std::vector<Record> records;
  if (theirs == digests_) return records;
  const auto differs = [&](std::uint64_t hash) {
    return digests_[hash % kParts] != theirs[hash % kParts];
  };
  for (const auto& [life, kept] : tombstones_) {
    if (differs(hash_of(life.first))) records.push_back(tombstone_of(life, kept));
  }
  for (const auto* table : {&members_, &retired_}) {
    for (const auto& [address, member] : *table) {
      if (differs(member.hash) && member.state() != State::kGone) records.push_back(member.record);
    }
  }
  return records;
}

}  // namespace plasmid::membership
