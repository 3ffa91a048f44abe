#include "jobs/orphans.h"

#include <ranges>

namespace plasmid::jobs {

Request::Uses Orphans::on_request(OwnerId worker, const wire::Message& message) {
  constexpr std::size_t kMostLearnt = 4096;  // Refs may be made up.
  Request::Uses uses;
  ++requests_;
  const wire::Cases cases{
      [&](const wire::In<wire::Allocate>& allocate) { uses.job = allocate.job; },
      [&](const wire::In<wire::Scatter>& scatter) { uses.job = scatter.job; },
      [&](const wire::In<wire::AskShare>& ask) { uses.job = ask.job; },
      [&](const wire::In<wire::ListRefs>& list) { uses.job = list.job; },
      [&](const auto& of_refs) {
        OwnerId last{};
        for (const Ref& ref : of_refs.items) {
          if (!ref.is_of_job() || std::exchange(last, ref.id.owner) == ref.id.owner) continue;
          Share* share = uses.shares.size() < kMostLearnt
                             ? &cluster_.shares.learn(wire::route_of(ref))
                             : cluster_.shares.find(last);
          if (share == nullptr || std::exchange(share->last_request, requests_) == requests_)
            continue;
          uses.shares.push_back(last);
          on_use(*share, worker);
        }
      },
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
  const Context& context = cluster_.context;
  if (!ledger_.has_living() || noted_at_ > context.now - context.length_of(kBriefly)) return;
  noted_at_ = context.now;
  ledger_.note_connected_creators();
  for (const auto& [id, worker] : cluster_.tools.workers) {
    for (const auto& [owner, count] : worker->views().by_owner()) on_use(owner);
    for (const auto& [tag, request] : worker->requests()) {
      ledger_.on_use(request->uses.job);
      for (const OwnerId share : request->uses.shares) on_use(share);
    }
  }
}

// What is open is noted only once a round, and the neighbours may be half a round behind that.
bool Orphans::is_orphan(JobId job) const {
  return ledger_.unused_for(job) >
         round_length(cluster_.context.settings) * ((2 * kRoundsInOrphanTime) + 3) / 2;
}

// A few jobs at a time, since each costs a message to every member.
void Orphans::on_shortage() {
  constexpr std::size_t kMostSuspects = 64;
  if (tag_ != 0 || has_work()) return;
  for (const auto& [id, share] : cluster_.shares.all()) {
    if (!is_orphan(share->job.id) || !cluster_.store.holds_any_of(id)) continue;
    if (!cluster_.shares.is_absent(share->job.creator_node))
      awaited_.insert(cluster_.peers.id_of(share->job.creator_node));
    suspects_.insert(share->job.id);
    if (suspects_.size() == kMostSuspects) break;
  }
  if (suspects_.empty()) return;
  for (const auto& [address, member] : cluster_.roster.view().members()) {
    if ((member.is_heard_of() || member.counts()) && !member.is_absent())
      awaited_.insert(cluster_.peers.id_of(address));
  }
  awaited_.erase(kSelf);
  tag_ = cluster_.next_tag();
  age_ = 0;
  for (const PeerId node : awaited_) {
    for (const JobId job : suspects_)
      cluster_.peers.send(node, wire::AskJob{job == *suspects_.rbegin() ? tag_ : 0, job});
  }
  conclude_if_answered();
}

void Orphans::on_recorded(PeerId from, wire::Tag tag) {
  if (tag == tag_ && awaited_.erase(from) > 0) conclude_if_answered();
}

// The answers were records, which the Ledger has merged.
void Orphans::conclude_if_answered() {
  if (!awaited_.empty()) return;
  for (const auto& [id, share] : cluster_.shares.all()) {
    if (suspects_.contains(share->job.id)) doomed_.push_back(id);
  }
  suspects_.clear();
  tag_ = 0;
}

// A holder names the job with the first bytes, but a read may wait long for those. A question that
// has grown old is put anew if room is still short.
void Orphans::tick() {
  for (auto next = nameless_.begin(); next != nameless_.end();) {
    const Share* share = cluster_.shares.find(next->first);
    const Ticks age = ++next->second.age;
    if (share != nullptr && age == kAskAfter)
      cluster_.shares.send_description(cluster_.shares.steward_of(share->id), *share);
    next = share == nullptr || age > kTicksPerTimeout ? nameless_.erase(next) : std::next(next);
  }
  if (tag_ == 0 || ++age_ < kConnectWithin) return;
  suspects_.clear();
  awaited_.clear();
  tag_ = 0;
}

// To its stewards this is like a crash of the holder, and not like a free. After a pause the
// answers are stale.
void Orphans::drop_some() {
  const OwnerId id = doomed_.back();
  const Share* share = cluster_.shares.find(id);
  if (share == nullptr || !is_orphan(share->job.id) || !cluster_.is_caught_up())
    return doomed_.pop_back();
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
