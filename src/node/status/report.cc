#include "node/status/report.h"

#include <fmt/core.h>
#include <sodium/crypto_shorthash.h>

#include <algorithm>
#include <array>
#include <nlohmann/json.hpp>

#include "os/process.h"

namespace plasmid::status {
namespace {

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
          {"objects", share.objects},
          {"primary_bytes", share.primary_bytes},
          {"cache_bytes", share.bytes - share.primary_bytes}};
}

json describe(const Snapshot::Worker& worker, const wire::Key& key) {
  return {{"owner", label_of(worker.id, key)},
          {"pid", worker.process},
          {"process", os::process_name(worker.process)},
          {"view_bytes", worker.view_bytes},
          {"draft_bytes", worker.draft_bytes}};
}

json describe(const Snapshot::Wait& wait, const wire::Key& /*key*/) {
  return {{"pid", wait.process},
          {"process", wait.process == 0 ? "the node" : os::process_name(wait.process)},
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
    Metric{"store_moved_bytes", "Moved within the store to join its holes.", kCounter},
    Metric{"objects", "Copies on this node."},
    Metric{"detached_objects", "Objects that this node owns itself."},
    Metric{"datasets", "Datasets that are whole on this node."},
    Metric{"dataset_primaries", "Datasets that this node keeps, and never evicts."},
    Metric{"dataset_bytes", "Memory of the store that datasets take."},
    Metric{"dataset_read_bytes", "Read from master copies by this node's workers.", kCounter},
    Metric{"workers", "Connected workers."},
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
    Metric{"bad_blocks", "Blocks that failed their checksum on arrival.", kCounter},
};

std::string heading(std::string_view name, std::string_view help, std::string_view type = "gauge") {
  return fmt::format("# HELP plasmid_{0} {1}\n# TYPE plasmid_{0} {2}\nplasmid_{0}", name, help,
                     type);
}

}  // namespace

std::string as_json(const Snapshot& snapshot, const Identity& self, Time now) {
  const auto list = [&](const auto& items) {
    json described = json::array();
    for (const auto& item : items) described.push_back(describe(item, self.key));
    return described;
  };
  json stats = json::object();
  for (const auto& [name, value] : snapshot.stats) stats[std::string(name)] = value;
  const json report{{"node", self.name},
                    {"rack", self.rack},
                    {"version", PLASMID_VERSION},
                    {"protocol", wire::kProtocolVersion},
                    {"uptime_seconds", in_seconds(now - self.started)},
                    {"stats", stats},
                    {"detached_owner", label_of(snapshot.resident, self.key)},
                    {"dataset_owner", label_of(snapshot.dataset_owner, self.key)},
                    {"owners", list(snapshot.owners)},
                    {"workers", list(snapshot.workers)},
                    {"waits", list(snapshot.waits)},
                    {"late_peers", list(snapshot.late_peers)}};
  return report.dump(-1, ' ', false, json::error_handler_t::replace);
}

std::string as_metrics(const Snapshot& snapshot, const Identity& self, Time now) {
  std::string text = heading("build_info", "The versions that this node runs.");
  text += fmt::format("{{version=\"{}\",protocol=\"{}\"}} 1\n", PLASMID_VERSION,
                      wire::kProtocolVersion);
  text += heading("uptime_seconds", "Since the node started.");
  text += fmt::format(" {}\n", in_seconds(now - self.started));
  for (const auto& [stat, value] : snapshot.stats) {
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
