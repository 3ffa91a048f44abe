#include "jobs/missed_frees.h"

#include <algorithm>

namespace plasmid::jobs {

void MissedFrees::look_for(const ObjectId& id, Leases::Waiter& waiter) {
  const bool is_known = cluster_.shares.is_freed(id);
  if (!is_known && (rounds_.empty() || rounds_.back().is_asked)) rounds_.emplace_back();
  Round& round = is_known ? known_ : rounds_.back();
  round.objects.push_back(id);
  waiter.unlink();
  round.waiters.push_back(waiter);
}

// A node that has been away itself may not have dialed the catalog yet.
bool MissedFrees::is_catalog_long_away() const {
  const Context& context = cluster_.context;
  const Time since = std::max(cluster_.catalog.away_since(), cluster_.membership().lapsed_at());
  return since <= context.now - (context.settings.timeout / 2);
}

void MissedFrees::await_check() {
  cluster_.shares.set_lacks_frees(true);
  check_.unlink();
  frees_.to_check().await(check_);
}

bool MissedFrees::must_ask_members() const {
  return !rounds_.empty() && !rounds_.back().of_members && cluster_.catalog.away_since() != kNever;
}

bool MissedFrees::is_over(const Round& round) const {
  return round.is_over ||
         (round.of_members && round.of_members->is_answered && is_catalog_long_away());
}

void MissedFrees::tick() {
  for (Round& round : rounds_) round.is_over = round.is_over || ++round.age >= kAskAfter;
}

void MissedFrees::end(Round& round) {
  for (const ObjectId& id : std::exchange(round.objects, {})) {
    if (cluster_.shares.is_freed(id)) {
      cluster_.tools.transfer.drop_freed(id.owner, std::array{id.number});
    } else if (Copy* copy = cluster_.store.find(id)) {
      copy->mark_live_at(cluster_.context.now);
    }
  }
  List<Leases::Waiter> waiters;
  waiters.swap(round.waiters);
  while (!waiters.empty()) take_front(waiters).on_renewed();
}

bool MissedFrees::has_work() const {
  return !known_.objects.empty() || must_ask_members() ||
         (!rounds_.empty() && (is_over(rounds_.front()) || !rounds_.back().is_asked));
}

void MissedFrees::flush() {
  if (!has_work()) return;
  if (!rounds_.empty() && !std::exchange(rounds_.back().is_asked, true)) {
    for (const ObjectId& id : rounds_.back().objects) frees_.to_check().add(id.owner);
    frees_.to_check().await(rounds_.back());
  }
  if (must_ask_members()) {
    for (Round& round : rounds_) {
      if (round.of_members) continue;
      for (const ObjectId& id : round.objects) round.of_members = cluster_.shares.seek_in_round(id);
    }
  }
  std::list<Round> over;
  while (!rounds_.empty() && is_over(rounds_.front()))
    over.splice(over.end(), rounds_, rounds_.begin());
  end(known_);
  for (Round& round : over) end(round);
}

}  // namespace plasmid::jobs
