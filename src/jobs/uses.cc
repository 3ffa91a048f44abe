#include "jobs/uses.h"

namespace plasmid::jobs {

Request::Uses Uses::on_request(OwnerId worker, const wire::Message& message) {
  constexpr std::size_t kMostLearnt = 4096;  // Refs may be made up.
  Request::Uses uses;
  uses.may_confirm =
      wire::Kinds<wire::Put, wire::Seal, wire::Adopt, wire::Replicate>::include(message);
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

void Uses::on_use(OwnerId owner) {
  if (Share* share = cluster_.shares.find(owner)) on_use(*share);
}

void Uses::on_use(Share& share, OwnerId worker) {
  share.idle_rounds = 0;
  if (share.job.id == JobId{}) {
    nameless_[share.id].users.insert(worker);
  } else if (share.job.creator != OwnerId{}) {
    ledger_.on_use(share.job.id, worker);
  }
}

void Uses::on_described(const Share& share) {
  const auto used = nameless_.extract(share.id);
  if (!used) return;
  for (const OwnerId worker : used.mapped().users) ledger_.on_use(share.job.id, worker);
}

void Uses::note_open_uses() {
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

// A holder names the job with the first bytes, but a read may wait long for those.
void Uses::tick() {
  for (auto next = nameless_.begin(); next != nameless_.end();) {
    const Share* share = cluster_.shares.find(next->first);
    const Ticks age = ++next->second.age;
    if (share != nullptr && age == kAskAfter)
      cluster_.shares.send_description(cluster_.shares.steward_of(share->id), *share);
    next = share == nullptr || age > kTicksPerTimeout ? nameless_.erase(next) : std::next(next);
  }
}

}  // namespace plasmid::jobs
