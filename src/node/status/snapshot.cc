#include "node/status/snapshot.h"

#include <algorithm>
#include <array>

namespace plasmid::status {
namespace {

constexpr std::size_t kMostListed = 16;
constexpr std::size_t kMostWorkers = 256;  // Enough to give a name to each owner.
constexpr std::size_t kMostRequestsOfWorker = 64;

// By WaitReason::Kind, from the first that is a reason.
constexpr std::array<std::string_view, 8> kReasons{"budget",      "link", "relays", "disk",
                                                   "destination", "room", "holder", "owner"};
static_assert(kReasons.size() == static_cast<std::size_t>(WaitReason::Kind::kOwner));

template <class T, class Measure>
void keep_largest(std::vector<T>& all, std::size_t count, Measure measure) {
  const auto end = all.begin() + std::min(count, all.size());
  std::ranges::partial_sort(all, end, std::greater(), measure);
  all.erase(end, all.end());
}

void add_owners(const Core& core, Snapshot& snapshot) {
  const Transfer& transfer = core.transfer();
  std::vector<Store::Share> shares = core.store().shares();
  keep_largest(shares, kMostListed, &Store::Share::bytes);
  for (const Store::Share& share : shares) {
    Snapshot::Owner& owner = snapshot.owners.emplace_back(Snapshot::Owner{share});
    if (core.workers().contains(share.owner)) {
      owner.node = core.context().settings.self;
    } else if (const auto node = transfer.leases().node_of(share.owner)) {
      owner.node = transfer.peers().address(*node);
    }
  }
}

void add_worker(const Core& core, const Worker& worker, Snapshot& snapshot) {
  std::uint64_t draft_bytes = 0;
  std::size_t examined = 0;
  for (const auto& [tag, request] : worker.requests()) {
    if (examined++ == kMostRequestsOfWorker) break;
    const Request::Pending pending = request->pending();
    draft_bytes += pending.draft_bytes;
    if (!pending.reason) continue;
    Snapshot::Wait wait{worker.process(), pending.call, pending.objects,
                        core.context().now - request->asked_at(),
                        kReasons.at(static_cast<std::size_t>(pending.reason.kind) - 1)};
    if (pending.reason.peer != kSelf)
      wait.peer = core.transfer().peers().address(pending.reason.peer);
    Duration& longest = snapshot.longest_waits[wait.reason];
    longest = std::max(longest, wait.length);
    snapshot.waits.push_back(wait);
  }
  if (worker.id() == snapshot.resident) return;
  if (core.is_built_in(worker.id())) {
    snapshot.dataset_owner = worker.id();
    return;
  }
  snapshot.workers.push_back({worker.id(), worker.process(), worker.views().bytes(), draft_bytes});
}

std::string_view trouble_with(const Detector& detector, PeerId peer) {
  if (detector.overdue(peer) < kBriefly) {
    return detector.is_backed_up(peer) ? "its link is backed up" : "";
  }
  const Cause cause = detector.blame({}, peer).cause;
  return cause == Cause::kSilent ? "it has gone silent" : explain(cause);
}

void add_late_peers(const Transfer& transfer, Snapshot& snapshot) {
  const Peers& peers = transfer.peers();
  for (std::uint32_t number = 1; number < peers.count(); ++number) {
    const PeerId peer{number};
    const std::string_view trouble = trouble_with(transfer.detector(), peer);
    if (!trouble.empty()) snapshot.late_peers.push_back({peers.address(peer), trouble});
  }
}

}  // namespace

Snapshot take_snapshot(const Core& core) {
  Snapshot snapshot{core.stats(), core.resident()};
  for (const std::string_view reason : kReasons) snapshot.longest_waits[reason] = {};
  add_owners(core, snapshot);
  for (const auto& [id, worker] : core.workers()) add_worker(core, *worker, snapshot);
  add_late_peers(core.transfer(), snapshot);

  snapshot.stats.emplace_back("waiting_calls", snapshot.waits.size());
  snapshot.stats.emplace_back("late_peers", snapshot.late_peers.size());
  keep_largest(snapshot.workers, kMostWorkers, &Snapshot::Worker::pinned_bytes);
  keep_largest(snapshot.waits, kMostListed, &Snapshot::Wait::length);
  snapshot.late_peers.resize(std::min(snapshot.late_peers.size(), kMostListed));
  return snapshot;
}

}  // namespace plasmid::status
