#include "node/status/overview.h"

#include <fmt/core.h>

#include <algorithm>
#include <nlohmann/json.hpp>
#include <set>

#include "node/status/report.h"

namespace plasmid::status {
namespace {

using nlohmann::json;

constexpr std::size_t kMostInOverview = 16;
constexpr Duration kSlowAnswer = std::chrono::seconds(1);
constexpr double kLongWaitSeconds = 1;
constexpr double kLongestRateSeconds = 30;

constexpr std::array kShownStats{"store_capacity_bytes",
                                 "store_used_bytes",
                                 "store_primary_bytes",
                                 "store_evictable_bytes",
                                 "store_pinned_bytes",
                                 "spilled_bytes",
                                 "inflight_budget_bytes",
                                 "inflight_bytes",
                                 "objects",
                                 "catalog_away",
                                 "objects_lost",
                                 "objects_short_of_copies",
                                 "datasets",
                                 "dataset_bytes",
                                 "workers",
                                 "oldest_protocol",
                                 "fetches",
                                 "queued_pushes",
                                 "waiting_calls",
                                 "waiting_for_room"};

// Gravest first.
constexpr std::array<std::string_view, 5> kStates{"down", "slow", "full", "draining", "ok"};

// What an operator reads for each reason, with the peer if there is one.
const std::map<std::string, std::string_view> kWords{
    {"budget", "its turn in the budget"},         {"link", "bytes on the link from {}"},
    {"relays", "blocks to reach its neighbours"}, {"disk", "the spill file"},
    {"destination", "the destination {}"},        {"room", "room in the store"},
    {"holder", "the silent holder {}"},           {"owner", "the owner on {}"},
};

std::uint64_t sum_of(const json& item, const char* first, const char* second) {
  return item.at(first).get<std::uint64_t>() + item.at(second).get<std::uint64_t>();
}

template <class Measure>
json largest(std::vector<json> items, Measure measure) {
  std::ranges::sort(items, [&](const json& a, const json& b) { return measure(a) > measure(b); });
  items.resize(std::min(items.size(), kMostInOverview));
  return items;
}

// Copying or printing a value takes stack for each level, so levels that no report has are left
// out.
json parse_report(const std::string& text) {
  constexpr int kDeepest = 8;
  return json::parse(text, [](int depth, json::parse_event_t, json&) { return depth <= kDeepest; });
}

// One node, or the sum of several.
struct Scope {
  json stats = json::object();
  std::map<std::string, json> owners;  // By label.
  std::vector<json> pins;
  std::vector<json> waits;

  void add(const Scope& other) {
    for (const auto& [name, value] : other.stats.items()) {
      const auto theirs = value.get<std::uint64_t>();
      const std::uint64_t ours = stats.value(name, name == "oldest_protocol" ? theirs : 0);
      stats[name] = name == "oldest_protocol"   ? std::min(ours, theirs)
                    : name == "newest_protocol" ? std::max(ours, theirs)
                                                : ours + theirs;
    }
    for (const auto& [label, owner] : other.owners) {
      const auto [known, is_new] = owners.try_emplace(label, owner);
      if (is_new) continue;
      for (const char* amount : {"objects", "primary_bytes", "cache_bytes", "nodes"}) {
        json& sum = known->second[amount];
        sum = sum.get<std::uint64_t>() + owner[amount].get<std::uint64_t>();
      }
    }
    pins.insert(pins.end(), other.pins.begin(), other.pins.end());
    waits.insert(waits.end(), other.waits.begin(), other.waits.end());
  }
};

struct Node {
  std::string name;
  std::string_view state = "ok";
  std::string note;
  Scope scope;
  std::vector<std::pair<std::string, std::string>> late_peers;

  void worsen(std::string_view to, std::string why) {
    if (std::ranges::find(kStates, to) >= std::ranges::find(kStates, state)) return;
    state = to;
    note = std::move(why);
  }
};

class Builder {
 public:
  Builder(std::span<const Member> members, const Overview* previous) : previous_(previous) {
    for (const Member& member : members) {
      if (member.address) names_.emplace(member.address->to_string(), member.name);
    }
  }

  void add(const Member& member, const Answer& answer) {
    Node& node = nodes_.emplace_back(Node{member.name});
    if (previous_ != nullptr && previous_->racks.contains(node.name)) {
      overview_.racks[node.name] = previous_->racks.at(node.name);
    }
    if (!answer.failure.empty()) return node.worsen("down", answer.failure);
    try {
      read(parse_report(answer.report), node);
    } catch (const json::exception&) {
      node = {member.name, "down", "its report cannot be read"};
    }
    if (member.standing == wire::Standing::kDown) {
      node.worsen("slow", "it answers here, but the nodes that watch it have it down");
    }
    if (answer.took < kSlowAnswer) return;
    node.worsen("slow", fmt::format("it took {:.1f} s to answer", in_seconds(answer.took)));
  }

  Overview finish() {
    hear_complaints();
    Scope whole;
    json rows = json::array();
    json states = json::object();
    for (const std::string_view state : kStates) states[std::string(state)] = 0;
    for (const Node& node : nodes_) {
      const json row{{"node", node.name},
                     {"rack", overview_.racks[node.name]},
                     {"state", node.state},
                     {"note", node.note},
                     {"stats", node.scope.stats}};
      overview_.nodes[node.name] = render(node.scope, row);
      rows.push_back(row);
      states[std::string(node.state)].get_ref<json::number_integer_t&>() += 1;
      whole.add(node.scope);
    }
    overview_.cluster =
        render(whole, {{"states", states}, {"stats", whole.stats}, {"nodes", rows}});
    return std::move(overview_);
  }

 private:
  // Nodes know each other by address, and people by their own names.
  json name_of(const json& address) const {
    const auto named = address.is_null() ? names_.end() : names_.find(address.get<std::string>());
    return named == names_.end() ? address : json(named->second);
  }

  void read(const json& report, Node& node) {
    overview_.racks[node.name] = report.value("rack", "");
    const json& stats = report.at("stats");
    for (const char* name : kShownStats)
      node.scope.stats[name] = stats.at(name).get<std::uint64_t>();
    node.scope.stats["newest_protocol"] = report.at("protocol").get<std::uint64_t>();
    if (stats.at("draining") != 0) node.worsen("draining", "it takes no new primary copies");
    if (report.contains("not_joined")) node.worsen("down", report.at("not_joined"));
    measure_rates(report, node);
    read_memory(report, node);
    for (const json& wait : report.at("waits")) read_wait(wait, node);
    for (const json& late : report.at("late_peers")) {
      node.late_peers.emplace_back(name_of(late.at("peer")), late.at("trouble"));
    }
  }

  void measure_rates(const json& report, Node& node) {
    const json& stats = report.at("stats");
    const Counters now{report.at("uptime_seconds"), stats.at("sent_bytes"),
                       stats.at("received_bytes")};
    overview_.counters[node.name] = now;
    if (previous_ == nullptr || !previous_->counters.contains(node.name)) return;
    const Counters& then = previous_->counters.at(node.name);
    const double seconds = now.uptime_seconds - then.uptime_seconds;
    if (seconds <= 0 || seconds > kLongestRateSeconds) return;
    const auto rate = [&](double bytes) {
      return static_cast<std::uint64_t>(std::max(bytes, 0.0) / seconds);
    };
    node.scope.stats["sent_bytes_per_second"] = rate(now.sent_bytes - then.sent_bytes);
    node.scope.stats["received_bytes_per_second"] = rate(now.received_bytes - then.received_bytes);
  }

  void read_memory(const json& report, Node& node) {
    dataset_owners_.insert(report.value("dataset_owner", ""));
    for (json worker : report.at("workers")) {
      processes_[worker.at("owner")] = {{"pid", worker.at("pid")},
                                        {"process", worker.at("process")}};
      worker["node"] = node.name;
      if (sum_of(worker, "view_bytes", "draft_bytes") > 0)
        node.scope.pins.push_back(std::move(worker));
    }
    for (const json& owner : report.at("owners")) {
      if (const std::string job = owner.value("job", ""); !job.empty()) {
        processes_[owner.at("owner")] = {{"pid", nullptr}, {"process", job}};
      }
      json& kept = node.scope.owners[owner.at("owner")];
      kept = {{"owner", owner.at("owner")},
              {"owner_node", name_of(owner.at("owner_node"))},
              {"nodes", 1}};
      for (const char* amount : {"objects", "primary_bytes", "cache_bytes"}) {
        kept[amount] = owner.at(amount).get<std::uint64_t>();
      }
    }
  }

  void read_wait(json wait, Node& node) {
    wait["node"] = node.name;
    wait["peer"] = name_of(wait.at("peer"));
    const std::string reason = wait.at("reason");
    const std::string peer = wait["peer"].is_null() ? "this node" : wait["peer"].get<std::string>();
    wait["waits_for"] =
        kWords.contains(reason) ? fmt::format(fmt::runtime(kWords.at(reason)), peer) : reason;
    if (wait.at("seconds").get<double>() >= kLongWaitSeconds) {
      if (reason == "room") node.worsen("full", "calls wait for room in its store");
      if (reason == "holder")
        node.late_peers.emplace_back(peer, "it does not send what was asked for");
    }
    node.scope.waits.push_back(std::move(wait));
  }

  // A node that answers a survey may still be failing those who wait for it.
  void hear_complaints() {
    std::map<std::string, std::string> complaints;
    for (const Node& node : nodes_) {
      for (const auto& [peer, trouble] : node.late_peers) {
        complaints.try_emplace(peer, fmt::format("{}, says {}", trouble, node.name));
      }
    }
    for (Node& node : nodes_) {
      if (complaints.contains(node.name)) node.worsen("slow", complaints[node.name]);
    }
  }

  std::string render(const Scope& scope, json into) const {
    std::vector<json> owners;
    owners.reserve(scope.owners.size());
    for (const auto& [label, owner] : scope.owners) {
      if (!dataset_owners_.contains(label)) owners.push_back(owner);
    }
    into["owners"] = largest(std::move(owners), [](const json& owner) {
      return sum_of(owner, "primary_bytes", "cache_bytes");
    });
    for (json& owner : into["owners"]) {
      const auto process = processes_.find(owner["owner"]);
      owner.update(process != processes_.end() ? process->second
                                               : json{{"pid", nullptr}, {"process", nullptr}});
    }
    into["pins"] = largest(
        scope.pins, [](const json& pin) { return sum_of(pin, "view_bytes", "draft_bytes"); });
    into["waits"] =
        largest(scope.waits, [](const json& wait) { return wait["seconds"].get<double>(); });
    return into.dump(-1, ' ', false, json::error_handler_t::replace);
  }

  const Overview* previous_;
  std::map<std::string, std::string> names_;  // By address.
  std::map<std::string, json> processes_;     // By their labels as owners.
  // A copy of a dataset has two ids, and so would be counted twice among the owners.
  std::set<std::string> dataset_owners_;
  std::vector<Node> nodes_;
  Overview overview_;
};

}  // namespace

Overview make_overview(std::span<const Member> members, std::span<const Answer> answers,
                       const Overview* previous) {
  Builder builder(members, previous);
  for (std::size_t i = 0; i < members.size(); ++i) builder.add(members[i], answers[i]);
  return builder.finish();
}

}  // namespace plasmid::status
