#include "jobs/orphans.h"

#include <ranges>

namespace plasmid::jobs {

Request::Uses Orphans::on_request(OwnerId worker, const wire::Message& message) {
  constexpr std::size_t kMostLearnt = 4096;  // Refs may be made up.
  Request::Uses uses;
  ++requests_;
  const auto note = [&](std::span<const Ref> refs) {
    OwnerId last{};
    for (const Ref& ref : refs) {
      if (!ref.is_of_job() || std::exchange(last, ref.id.owner) == ref.id.owner) continue;
      Share* share = uses.shares.size() < kMostLearnt ? &cluster_.shares.learn(wire::route_of(ref))
                                                      : cluster_.shares.find(last);
      if (share == nullptr || std::exchange(share->last_request, requests_) == requests_) continue;
      uses.shares.push_back(last);
      on_use(*share, worker);
    }
  };
  const wire::Cases cases{
      [&](const wire::In<wire::Allocate>& allocate) { uses.job = allocate.job; },
      [&](const wire::In<wire::Scatter>& scatter) { uses.job = scatter.job; },
      [&](const wire::In<wire::AskShare>& ask) { uses.job = ask.job; },
      [&](const wire::In<wire::ListRefs>& list) { uses.job = list.job; },
      [&](const wire::In<wire::GetRange>& get) { note({&get.ref, 1}); },
      [&](const auto& of_refs) { note(of_refs.items); },
  };
  wire::Kinds<wire::Get, wire::GetRange, wire::Stream, wire::Push, wire::Seal, wire::Allocate,
              wire::Scatter, wire::AskShare, wire::ListRefs>::dispatch(message, cases);
  ledger_.on_use(uses.job, worker);
  return uses;
}

void Orphans::on_use(OwnerId owner) {
  if (Share* share = cluster_.shares.find(owner)) on_use(*share);
}

void Orphans::on_use(Share& share, OwnerId worker) {
  share.idle_rounds = 0;
  if (share.job.id == JobId{}) {
    nameless_[share.id].users.insert(worker);
  } else if (share.job.creator != OwnerId{}) {
    ledger_.on_use(share.job.id, worker);
  }
}

void Orphans::on_described(const Share& share) {
  const auto used = nameless_.extract(share.id);
  if (!used) return;
  for (const OwnerId worker : used.mapped().users) ledger_.on_use(share.job.id, worker);
}

void Orphans::note_open_uses() {
  if (!ledger_.has_living()) return;
  ledger_.note_connected_creators();
  for (const auto& [id, worker] : cluster_.tools.workers) {
    for (const auto& [owner, count] : worker->views().by_owner()) on_use(owner);
    for (const auto& [tag, request] : worker->requests()) {
      ledger_.on_use(request->uses.job);
      for (const OwnerId share : request->uses.shares) on_use(share);
    }
  }
}

bool Orphans::is_orphan(JobId job) const {
  return ledger_.living(job) != nullptr &&
         ledger_.unused_for(job) > round_length(cluster_.context.settings) * kRoundsInOrphanTime;
}

// A shortage may last, so a search that finds nothing is not repeated at once.
std::vector<JobId> Orphans::find_suspects() {
  const Context& context = cluster_.context;
  if (context.now < looks_at_) return {};
  std::vector<JobId> jobs =
      ledger_.unused_for_over(round_length(context.settings) * kRoundsInOrphanTime);
  std::erase_if(jobs, [this](JobId job) {
    return std::ranges::none_of(ledger_.shares_of(job),
                                [this](OwnerId id) { return cluster_.store.holds_any_of(id); });
  });
  if (jobs.empty()) looks_at_ = context.now + (round_length(context.settings) / 64);
  jobs.resize(std::min(jobs.size(), wire::kMostJobsAtOnce));
  return jobs;
}

void Orphans::on_shortage() {
  if (uses_ || has_work() || !cluster_.catalog.is_connected()) return;
  const std::vector<JobId> suspects = find_suspects();
  if (suspects.empty()) return;
  std::vector<std::uint64_t> lives;
  for (const PeerId node : cluster_.present()) {
    if (const Life life = cluster_.life_of(node); life.incarnation != 0)
      lives.push_back(life.incarnation);
  }
  are_members_heard_ = false;
  asked_at_ = cluster_.context.now;
  members_ = cluster_.catalog.ask(wire::AskHeard{}, lives, catalog::Patience::kTimeout,
                                  [this, count = lives.size()](const catalog::Reply& reply) {
                                    const auto heard = reply.as<wire::Company>();
                                    are_members_heard_ = heard && heard->items.size() == count;
                                  });
  uses_ = ledger_.refresh(suspects, [this, suspects](const catalog::Reply& reply) {
    if (reply.failure || !are_members_heard_) return;
    for (const JobId job : suspects) {
      if (is_orphan(job)) std::ranges::copy(ledger_.shares_of(job), std::back_inserter(doomed_));
    }
  });
}

// A holder names the job with the first bytes, but a read may wait long for those.
void Orphans::tick() {
  for (auto next = nameless_.begin(); next != nameless_.end();) {
    const Share* share = cluster_.shares.find(next->first);
    const Ticks age = ++next->second.age;
    if (share != nullptr && age == kAskAfter)
      cluster_.shares.send_description(cluster_.shares.steward_of(share->id), *share);
    next = share == nullptr || age > kTicksPerTimeout ? nameless_.erase(next) : std::next(next);
  }
}

// To its stewards this is like a crash of the holder, and not like a free. The catalog's answer
// soon grows stale.
void Orphans::drop_some() {
  const OwnerId id = doomed_.back();
  const Share* share = cluster_.shares.find(id);
  const bool is_stale =
      asked_at_ < cluster_.context.now - cluster_.context.length_of(kConnectWithin);
  if (share == nullptr || !is_orphan(share->job.id) || is_stale) return doomed_.pop_back();
  std::vector<ObjectId> ids;
  const auto next = cluster_.store.for_some_copies_of(
      id, 0, 1, [&](const Copy& copy) { ids.push_back(copy.id); });
  for (const ObjectId& object : ids) {
    if (Copy* copy = cluster_.store.find(object))
      cluster_.store.drop(*copy, ErrorCode::kObjectLost, Proof::kExpired);
    cluster_.shares.note_change(object);
  }
  if (!next) doomed_.pop_back();
}

}  // namespace plasmid::jobs
