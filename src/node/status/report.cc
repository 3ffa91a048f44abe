#include "node/status/report.h"

#include <fmt/core.h>
#include <sodium/crypto_shorthash.h>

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

}  // namespace plasmid::status
