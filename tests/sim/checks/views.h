// Holds each node's view of the cluster against the truth: gone is never wrong and is final. Down
// is only advice, so it needs a cause only in the seeds for members, whose paths are short and
// whose cores are ample.
#pragma once

#include <set>
#include <vector>

#include "cluster/membership/membership.h"
#include "sim/truth/outages.h"

namespace plasmid::sim {

class Views {
 public:
  Views(Run& run, const Outages& outages)
      : run_(run), outages_(outages), nodes_(run.scenario.nodes) {}

  void on_started(NodeId node, const membership::Membership& membership);
  void on_died(NodeId node) { nodes_[node] = {}; }
  // The incarnations with which it has started.
  const std::vector<std::uint64_t>& lives_of(NodeId node) { return lives_[node]; }
  // Those of them that it can prove to have ended.
  std::vector<std::uint64_t> proof_of(NodeId node) {
    return {lives_[node].begin() + std::ssize(unproved_[node]), lives_[node].end()};
  }
  void lose_proof(NodeId node) { unproved_[node] = lives_[node]; }
  bool has_lost_proof(NodeId node) { return !unproved_[node].empty(); }
  std::size_t lives_lost(NodeId node) const {
    const std::size_t lives = lives_.contains(node) ? lives_.at(node).size() : 1;
    return lives - (nodes_[node].membership != nullptr ? 1 : 0) + (was_ever_removed(node) ? 1 : 0);
  }
  bool was_ever_removed(NodeId node) const {
    return std::ranges::count(removed_, node, &Life::first) > 0;
  }
  // An operator has declared that incarnation gone.
  void on_removed(NodeId node, std::uint64_t incarnation) { removed_.emplace(node, incarnation); }
  // And it has yet to hear of that.
  std::uint64_t started_as(NodeId node) const { return lives_.at(node).back(); }
  bool is_removed(NodeId node) const { return removed_.contains({node, nodes_[node].incarnation}); }
  // The life in which that worker ran.
  bool was_removed(NodeId node, OwnerId worker) const {
    return std::ranges::any_of(removed_, [&](const Life& life) {
      return life.first == node && membership::could_own(life.second, worker);
    });
  }
  // Whether, at some time since then, the catalog had not admitted it.
  bool was_unjoined(NodeId node, Time since) const { return nodes_[node].joined_at >= since; }
  bool have_all_met() const {
    return std::ranges::all_of(nodes_, [this](const Node& node) {
      return node.membership->has_tried_subjects() &&
             node.membership->view().members().size() == nodes_.size();
    });
  }
  // After each of a node's rounds.
  void take(NodeId node);

  // Where the view of `node` differs from a cluster whose living nodes are all in touch, or empty.
  std::string fault_in(NodeId node) const;
  // How often a member was seen down without cause.
  std::uint64_t false_downs() const { return false_downs_; }

 private:
  using Life = std::pair<NodeId, std::uint64_t>;

  struct Node {
    const membership::Membership* membership = nullptr;  // Null while it is dead.
    std::uint64_t incarnation = 0;
    Time next_look{};
    Time joined_at = kNever;
    std::set<Life> gone{};  // As it has shown them.
  };

  bool may_be_down(const Path& path, Time when) const;

  Run& run_;
  const Outages& outages_;
  std::vector<Node> nodes_;
  std::set<Life> removed_;
  std::map<NodeId, std::vector<std::uint64_t>> lives_;
  std::map<NodeId, std::vector<std::uint64_t>> unproved_;  // The first of those.
  std::uint64_t false_downs_ = 0;
};

}  // namespace plasmid::sim
