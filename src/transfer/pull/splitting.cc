// The part of the Fetcher that starts runs and shared swarms, and splits runs into fetches.
#include <algorithm>

#include "transfer/pull/fetcher.h"

namespace plasmid {

bool Fetcher::add_to_run(Parcel& parcel, const Ref& ref, const Pin& copy, PeerId holder, Lane lane,
                         bool goes_next) {
  if (!suits_a_run(ref, *copy) || (!fetches_.empty() && fetches_.contains(ref.id))) return false;
  const Party party = is_offered(lane) ? Party{holder} : party_for(ref, holder);
  Run* run = is_run_open_ && !starting_runs_.empty() ? &starting_runs_.back() : nullptr;
  if (run == nullptr || run->peer() != holder || run->lane() != lane ||
      run->holder.party().owner != party.owner || (goes_next && !run->is_all_granted())) {
    if (!is_healthy(holder) || (!is_offered(lane) && first_holder(ref, holder) != holder)) {
      return false;
    }
    run = &runs_.make(detector_, party, lane);
    find_or_make(holders_, holder).runs.push_back(*run);
    starting_runs_.push_back(*run);
    is_run_open_ = true;
    if (is_offered(lane)) downloads_.receiver.queue(*run);  // Pushes keep their order.
  }
  run->has_seconds = run->has_seconds || ref.has_second();
  run->add(parcel, copy);
  return true;
}

void Fetcher::start_together() {
  if (starting_.empty() && starting_runs_.empty()) return;
  share_swarms();
  while (!starting_runs_.empty()) downloads_.receiver.queue(take_front(starting_runs_));
  while (!starting_.empty()) {
    Fetch& fetch = take_front(starting_);
    fetch.swarm() != nullptr && !fetch.recovery ? keep_polling(fetch) : start(fetch);
  }
}

// Those of the starting objects whose holder is to give enough for a shared swarm.
std::vector<Fetcher::Sharer> Fetcher::list_sharers() {
  const auto may_share = [this](const Fetch& fetch) {
    return fetch.download && !fetch.recovery && fetch.holder->node() != kSelf &&
           !has_left(fetch, fetch.holder->node()) && fetch.ref.size < Swarm::kLeastForOwnSwarm;
  };
  auto fetches = starting_ | std::views::filter(may_share);
  auto runs =
      starting_runs_ | std::views::filter([](const Run& run) { return !is_offered(run.lane()); });
  const std::uint64_t enough = context_.settings.shared_swarm_bytes;
  std::uint64_t total = 0;
  for (const Fetch& fetch : fetches) total += fetch.ref.size;
  for (const Run& run : runs) total += run.bytes();
  if (total < enough) return {};

  Map<PeerId, std::uint64_t> bytes;
  for (const Fetch& fetch : fetches) bytes[fetch.holder->node()] += fetch.ref.size;
  for (const Run& run : runs) bytes[run.peer()] += run.bytes();
  std::vector<Sharer> sharers;
  for (Fetch& fetch : fetches) {
    if (bytes[fetch.holder->node()] < enough) continue;
    sharers.push_back({fetch.holder->node(), fetch.ref.id, fetch.ref.size, &*fetch.download});
  }
  for (Run& run : runs) {
    if (bytes[run.peer()] < enough) continue;
    if (run.has_seconds) subscribing_runs_.push_back(run);
    for (Parcel* parcel : run.parcels()) {
      sharers.push_back({run.peer(), parcel->copy().id, parcel->copy().size, parcel});
    }
  }
  return sharers;
}

// Readers that want the same objects make the same groups, and so meet in the same swarms.
void Fetcher::share_swarms() {
  std::vector<Sharer> sharers = list_sharers();
  const auto name_of = [](const Sharer& sharer) { return std::tie(sharer.holder, sharer.id); };
  std::ranges::sort(sharers, {}, name_of);
  for (auto first = sharers.begin(), end = first; first != sharers.end(); first = end) {
    std::uint64_t bytes = 0;
    for (; end != sharers.end() && end->holder == first->holder && end->id.owner == first->id.owner;
         ++end) {
      bytes += end->size;
    }
    if (bytes < context_.settings.shared_swarm_bytes || end - first == 1) continue;
    std::vector<Swarm::Member*> members;
    std::uint64_t blocks = 0;
    for (auto next = first; next != end;) {
      members.push_back(next->member);
      blocks += Layout(next->size).all_blocks();
      if (++next != end && blocks < Swarm::kMostSharedBlocks) continue;
      const bool is_small = members.front()->copy().layout().is_small();
      downloads_.swarms.start(std::exchange(members, {}), first->holder,
                              is_small ? Lane::kSmallReads : Lane::kLargeReads);
      blocks = 0;
    }
  }
}

Fetcher::Fetch* Fetcher::find_or_split(const ObjectId& id) {
  if (Fetch* fetch = find(id)) return fetch;
  Parcel* parcel = runs_.find(id);
  return parcel == nullptr ? nullptr : split(*parcel);
}

// Null if the copy has been dropped, since the object may then have another fetch already.
Fetcher::Fetch* Fetcher::split(Parcel& parcel) {
  if (parcel.copy().is_dropped()) {
    parcel.withdraw();
    parcel.on_split();
    return nullptr;
  }
  Run& run = *parcel.run();
  const Ref& ref = parcel.ref();
  const bool is_due = run.ListHook<SplittingRuns>::is_linked();
  Fetch& fetch = *(fetches_[ref.id] = pool_.make(*this, ref));
  if (is_offered(run.lane())) fetch.pusher = run.peer();
  set_holder(fetch, run.peer());
  List<Fetch, Polled>& polled = holders_.at(run.peer())->polled;
  if (run.ListHook<StartingRuns>::is_linked() && !is_offered(run.lane())) {
    starting_.push_back(fetch);
  } else {
    is_due ? polled.push_back(fetch) : polled.push_front(fetch);  // The front is polled next.
  }
  run.hand_over(parcel, fetch.download.emplace(downloads_, ref, parcel.pin(), run.lane()));
  parcel.on_split();
  if (fetch.waiters.empty()) enlist(deserted_, fetch);
  if (run.broke_after || (run.is_troubled && !is_fed_by_others(fetch))) {
    recover(fetch);
    if (run.broke_after) forget_claim(fetch, run.peer(), *run.broke_after);
  } else if (is_due) {
    poll(fetch);
  }
  return &fetch;
}

// Returns how many objects that will have polled.
std::size_t Fetcher::split_old_runs(List<Run>& runs, Ticks age) {
  std::size_t count = 0;
  for (Run& run : runs) {
    if (count >= wire::kMostItems || run.first_tick + age > context_.ticks) break;
    count += run.size();
    enlist(splitting_, run);
  }
  return count;
}

void Fetcher::split_troubled(Run& run, const std::optional<Receiver::Yield>& broke_after) {
  const auto is_fed = [](const Parcel* parcel) {
    return parcel->swarm() != nullptr && parcel->swarm()->is_fed();
  };
  if (!broke_after && std::ranges::all_of(run.parcels(), is_fed)) return;
  run.is_troubled = true;
  if (broke_after) run.broke_after = broke_after;
  enlist(splitting_, run);
}

// As recover_unanswered(), for runs.
void Fetcher::split_unanswered() {
  const Time asked_by = context_.now - kAnswerWithin;
  while (!subscribing_runs_.empty() && subscribing_runs_.front().began <= asked_by) {
    Run& run = take_front(subscribing_runs_);
    const auto has_waited = [&](const Parcel* parcel) {
      return parcel->swarm() != nullptr && parcel->swarm()->has_awaited(run.peer(), asked_by);
    };
    if (std::ranges::any_of(run.parcels(), has_waited) && !detector_.excuses_delay_of(run.peer())) {
      split_troubled(run, {});
    }
  }
}

}  // namespace plasmid
