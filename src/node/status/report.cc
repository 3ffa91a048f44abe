#include "node/status/report.h"

#include <fmt/core.h>
#include <sodium/crypto_shorthash.h>

#include <algorithm>
#include <array>
#include <nlohmann/json.hpp>

#include "catalog/enrolment.h"
#include "jobs/jobs.h"
#include "os/process.h"
#include "ownership/holder/shares.h"

namespace plasmid::status {
namespace {

constexpr std::size_t kMostListed = 16;
constexpr std::size_t kMostWorkers = 256;  // Enough to give a name to each owner.
constexpr std::size_t kMostRequestsOfWorker = 64;

using wire::kReasons;
static_assert(kReasons.size() == static_cast<std::size_t>(WaitReason::Kind::kOwner));

template <class T, class Measure>
void keep_largest(std::vector<T>& all, std::size_t count, Measure measure) {
  const auto end = all.begin() + std::min(count, all.size());
  std::ranges::partial_sort(all, end, std::greater(), measure);
  all.erase(end, all.end());
}

void add_owners(const Core& core, Snapshot& snapshot) {
  const Transfer& transfer = core.transfer();
  std::vector<Store::Share> shares;
  Map<OwnerId, std::pair<std::size_t, const wire::JobInfo*>> jobs;  // With its place in `shares`.
  for (const Store::Share& held : core.store().shares()) {
    const Share* share = transfer.roster().shares().find(held.owner);
    if (share == nullptr || share->job.id == JobId{}) {
      shares.push_back(held);
      continue;
    }
    const auto id = static_cast<OwnerId>(share->job.id);
    const auto [job, is_new] = jobs.try_emplace(id, shares.size(), &share->job);
    if (is_new) shares.push_back({id, 0, 0, 0});
    Store::Share& total = shares[job->second.first];
    total.objects += held.objects;
    total.bytes += held.bytes;
    total.primary_bytes += held.primary_bytes;
  }
  keep_largest(shares, kMostListed, &Store::Share::bytes);
  for (const Store::Share& share : shares) {
    Snapshot::Owner& owner = snapshot.owners.emplace_back(Snapshot::Owner{share});
    if (const auto* job = find_in(jobs, share.owner)) {
      owner.job = core.tools().jobs->ledger().name_of(*job->second);
    } else if (core.workers().contains(share.owner)) {
      owner.node = core.context().settings.self;
    } else if (const auto node = transfer.leases().node_of(share.owner)) {
      owner.node = transfer.peers().address(*node);
    }
  }
}

void add_wait(const Core& core, const Layer::Wait& call, std::uint64_t objects,
              Snapshot& snapshot) {
  Snapshot::Wait wait{core.workers().at(call.worker)->process(), call.call, objects,
                      core.context().now - call.asked_at,
                      kReasons.at(static_cast<std::size_t>(call.reason.kind) - 1)};
  if (call.reason.peer != kSelf) wait.peer = core.transfer().peers().address(call.reason.peer);
  Duration& longest = snapshot.longest_waits[wait.reason];
  longest = std::max(longest, wait.length);
  snapshot.waits.push_back(wait);
}

void add_worker(const Core& core, const Worker& worker, Snapshot& snapshot) {
  std::uint64_t draft_bytes = 0;
  std::size_t examined = 0;
  for (const auto& [tag, request] : worker.requests()) {
    if (examined++ == kMostRequestsOfWorker) break;
    const Request::Pending pending = request->pending();
    draft_bytes += pending.draft_bytes;
    if (!pending.reason) continue;
    add_wait(core, {worker.id(), pending.call, request->asked_at(), pending.reason},
             pending.objects, snapshot);
  }
  if (core.transfer().roster().shares().is_share(worker.id())) return;
  if (core.is_built_in(worker.id())) {
    snapshot.dataset_owner = worker.id();
    return;
  }
  std::uint64_t view_bytes = worker.views().bytes();
  if (const Layer* datasets = core.layer()) view_bytes += datasets->open_bytes(worker.id());
  snapshot.workers.push_back({worker.id(), worker.process(), view_bytes, draft_bytes});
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

using nlohmann::json;

// The same on every node of a cluster, and no clue to the id for anyone without the secret.
std::string label_of(OwnerId owner, const wire::Key& key) {
  std::array<std::uint8_t, crypto_shorthash_BYTES> hash{};
  crypto_shorthash(hash.data(), reinterpret_cast<const std::uint8_t*>(&owner), sizeof owner,
                   key.data());
  return fmt::format("{:012x}", load<std::uint64_t>(std::as_bytes(std::span(hash))) >> 16);
}

json address_or_null(const std::optional<Address>& address) {
  return address ? json(address->to_string()) : json();
}

json describe(const Snapshot::Owner& owner, const wire::Key& key) {
  const Store::Share& share = owner.share;
  return {{"owner", label_of(share.owner, key)},
          {"owner_node", address_or_null(owner.node)},
          {"job", owner.job},
          {"objects", share.objects},
          {"primary_bytes", share.primary_bytes},
          {"cache_bytes", share.bytes - share.primary_bytes}};
}

json describe(const Snapshot::Worker& worker, const wire::Key& key) {
  return {{"owner", label_of(worker.id, key)},
          {"pid", std::max(worker.process, 0)},
          {"process", os::process_name(worker.process)},
          {"view_bytes", worker.view_bytes},
          {"draft_bytes", worker.draft_bytes}};
}

json describe(const Snapshot::Wait& wait, const wire::Key& /*key*/) {
  const char* const unnamed = wait.process == 0 ? "the node" : "a worker in another container";
  return {{"pid", std::max(wait.process, 0)},
          {"process", wait.process <= 0 ? unnamed : os::process_name(wait.process)},
          {"call", wait.call},
          {"objects", wait.objects},
          {"seconds", in_seconds(wait.length)},
          {"reason", wait.reason},
          {"peer", address_or_null(wait.peer)}};
}

json describe(const Snapshot::Peer& peer, const wire::Key& /*key*/) {
  return {{"peer", peer.address.to_string()}, {"trouble", peer.trouble}};
}

struct Metric {
  std::string_view stat;
  std::string_view help;
  bool is_counter = false;
};

constexpr bool kCounter = true;

constexpr std::array kMetrics{
    Metric{"store_capacity_bytes", "The size of the store."},
    Metric{"store_used_bytes", "Memory of the store that is taken, by cache too."},
    Metric{"store_primary_bytes", "Primary copies, in memory or spilled."},
    Metric{"store_evictable_bytes", "Memory that is given up as soon as it is needed."},
    Metric{"store_pinned_bytes", "Memory that views, drafts and transfers hold in place."},
    Metric{"store_doubted_bytes", "Cache that is not evicted, since it may be the last copies."},
    Metric{"store_moved_bytes", "Moved within the store to join its holes.", kCounter},
    Metric{"heap_bytes", "Private memory, for the records of objects and calls."},
    Metric{"heap_limit_bytes", "The part of --heap that new work may take."},
    Metric{"objects", "Copies on this node."},
    Metric{"last_copies", "Copies that a drain would hand on, and that nobody has vouched for."},
    Metric{"objects_lost",
           "Objects of owners and stewards here with no copy on a node that is up."},
    Metric{"objects_short_of_copies", "Their other objects that have too few primary copies."},
    Metric{"detached_objects", "Detached objects whose steward this node is."},
    Metric{"datasets", "Datasets that are whole on this node."},
    Metric{"dataset_primaries", "Datasets that this node keeps, and never evicts."},
    Metric{"dataset_bytes", "Memory of the store that datasets take."},
    Metric{"dataset_read_bytes", "Read from master copies by this node's workers.", kCounter},
    Metric{"workers", "Connected workers."},
    Metric{"oldest_protocol", "The oldest in use by the catalog, a member, or a worker here."},
    Metric{"encrypts", "1 if the node's traffic with other nodes is encrypted."},
    Metric{"members", "Nodes in this one's view that have not left, itself included."},
    Metric{"members_up", "Members that are neither down nor draining."},
    Metric{"out_of_touch", "1 if it is cut off from the catalog, and from some member."},
    Metric{"silent_subjects", "Members that this node observes and has no link to."},
    Metric{"members_suspect", "Members that have fallen silent, and are not yet down."},
    Metric{"members_draining", "Members that take no new primary copies."},
    Metric{"members_down", "Members that have stayed silent, and have not been removed."},
    Metric{"catalog_away", "1 while the catalog is silent, or this node is not connected to it."},
    Metric{"draining", "1 while the node takes no new primary copies."},
    Metric{"spill_limit_bytes", "The most that may be spilled; 0 if nothing spills."},
    Metric{"spilled_bytes", "Primary copies in the spill file."},
    Metric{"spill_failures", "Reads and writes of the spill file that failed.", kCounter},
    Metric{"inflight_budget_bytes", "The limit on payload in flight, half for each direction."},
    Metric{"inflight_bytes", "Payload in flight."},
    Metric{"inflight_peak_bytes", "The most payload that has been in flight."},
    Metric{"sent_bytes", "Payload sent to other nodes.", kCounter},
    Metric{"received_bytes", "Payload received from other nodes.", kCounter},
    Metric{"fetches", "Objects on their way to this node."},
    Metric{"queued_pushes", "Objects that wait to be pushed from this node."},
    Metric{"waiting_for_room", "Calls and pushes that wait for room in the store."},
    Metric{"waiting_calls", "Calls of workers that wait for anything."},
    Metric{"late_peers", "Nodes that this one waits for, and that are silent or backed up."},
    Metric{"failed_reads", "Objects that a worker asked for and got an error for.", kCounter},
    Metric{"refusals_for_room", "Calls of workers that were refused room.", kCounter},
    Metric{
        "bad_blocks",
        "Blocks that failed their checksum on arrival. Besides damage, a reader's long pause can "
        "cause a few, since the sender reuses memory that is still queued for it.",
        kCounter},
};

void count_members(const membership::Membership& cluster, Snapshot& snapshot) {
  using membership::State;
  std::map<State, std::uint64_t> in;
  for (const auto& [address, member] : cluster.view().members()) {
    ++in[member.state()];
  }
  snapshot.stats.insert(
      snapshot.stats.end(),
      {{"members", in[State::kUp] + in[State::kSuspect] + in[State::kDraining] + in[State::kDown]},
       {"members_suspect", in[State::kSuspect]},
       {"members_draining", in[State::kDraining]},
       {"members_down", in[State::kDown]}});
}

std::uint16_t oldest_protocol(const Core& core) {
  std::uint16_t oldest = core.enrolment().oldest_protocol();
  for (const auto& [id, worker] : core.workers()) {
    if (worker->has_said_hello()) oldest = std::min(oldest, worker->protocol());
  }
  return oldest;
}

std::string heading(std::string_view name, std::string_view help, std::string_view type = "gauge") {
  return fmt::format("# HELP plasmid_{0} {1}\n# TYPE plasmid_{0} {2}\nplasmid_{0}", name, help,
                     type);
}

}  // namespace

Snapshot take_snapshot(const Core& core) {
  Snapshot snapshot{core.stats()};
  for (const std::string_view reason : kReasons) snapshot.longest_waits[reason] = {};
  add_owners(core, snapshot);
  for (const auto& [id, worker] : core.workers()) add_worker(core, *worker, snapshot);
  if (const Layer* datasets = core.layer()) {
    for (const Layer::Wait& call : datasets->waits()) add_wait(core, call, 1, snapshot);
  }
  add_late_peers(core.transfer(), snapshot);
  count_members(core.membership(), snapshot);
  if (!core.membership().has_joined()) {
    const Failure why = core.catalog().failure();
    snapshot.why_not_joined = fmt::format(
        "it has not joined; of the catalog at {}: {}", why.node.to_string(),
        core.catalog().is_connected() ? "another node has the name" : explain(why.cause));
  }

  snapshot.stats.emplace_back("oldest_protocol", oldest_protocol(core));
  snapshot.stats.emplace_back("waiting_calls", snapshot.waits.size());
  snapshot.stats.emplace_back("late_peers", snapshot.late_peers.size());
  keep_largest(snapshot.workers, kMostWorkers, &Snapshot::Worker::pinned_bytes);
  keep_largest(snapshot.waits, kMostListed, &Snapshot::Wait::length);
  snapshot.late_peers.resize(std::min(snapshot.late_peers.size(), kMostListed));
  return snapshot;
}

std::string as_json(const Snapshot& snapshot, const Identity& self, Time now) {
  const auto list = [&](const auto& items) {
    json described = json::array();
    for (const auto& item : items) described.push_back(describe(item, self.key));
    return described;
  };
  json stats = json::object();
  for (const auto& [name, value] : snapshot.stats) stats[std::string(name)] = value;
  json report{{"node", self.name},
              {"rack", self.rack},
              {"version", PLASMID_VERSION},
              {"protocol", wire::kProtocolVersion},
              {"uptime_seconds", in_seconds(now - self.started)},
              {"stats", stats},
              {"dataset_owner", label_of(snapshot.dataset_owner, self.key)},
              {"owners", list(snapshot.owners)},
              {"workers", list(snapshot.workers)},
              {"waits", list(snapshot.waits)},
              {"late_peers", list(snapshot.late_peers)}};
  if (!snapshot.why_not_joined.empty()) report["not_joined"] = snapshot.why_not_joined;
  return report.dump(-1, ' ', false, json::error_handler_t::replace);
}

std::string as_metrics(const Snapshot& snapshot, const Identity& self, Time now) {
  std::string text = heading("build_info", "The versions that this node runs.");
  text += fmt::format("{{version=\"{}\",protocol=\"{}\"}} 1\n", PLASMID_VERSION,
                      wire::kProtocolVersion);
  text += heading("uptime_seconds", "Since the node started.");
  text += fmt::format(" {}\n", in_seconds(now - self.started));
  for (const auto& [stat, value] : snapshot.stats) {
    if (stat == "busy_microseconds") {  // Prometheus wants base units.
      text += heading("busy_seconds_total", "Spent on decisions, one at a time.", "counter");
      text += fmt::format(" {}\n", in_seconds(std::chrono::microseconds(value)));
    }
    const auto* metric = std::ranges::find(kMetrics, stat, &Metric::stat);
    if (metric == kMetrics.end()) continue;
    text += metric->is_counter ? heading(fmt::format("{}_total", stat), metric->help, "counter")
                               : heading(stat, metric->help);
    text += fmt::format(" {}\n", value);
  }
  std::string lead = heading("longest_wait_seconds", "The oldest call that waits, by its reason.");
  for (const auto& [reason, length] : snapshot.longest_waits) {
    text += fmt::format("{}{{reason=\"{}\"}} {}\n", lead, reason, in_seconds(length));
    lead = "plasmid_longest_wait_seconds";
  }
  return text;
}

}  // namespace plasmid::status
