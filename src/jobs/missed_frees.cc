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
  return !known_.objects.empty() ||
         (!rounds_.empty() && (rounds_.front().is_over || !rounds_.back().is_asked));
}

void MissedFrees::flush() {
  if (!has_work()) return;
  if (!rounds_.empty() && !std::exchange(rounds_.back().is_asked, true)) {
    for (const ObjectId& id : rounds_.back().objects) frees_.to_check().add(id.owner);
    frees_.to_check().await(rounds_.back());
  }
  std::list<Round> over;
  while (!rounds_.empty() && (rounds_.front().is_over || is_catalog_long_away()))
    over.splice(over.end(), rounds_, rounds_.begin());
  end(known_);
  for (Round& round : over) end(round);
}

}  // namespace plasmid::jobs
