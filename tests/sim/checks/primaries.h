// Follows which copies are primaries: there are as many as a call confirmed (6a), and none is
// demoted before others stand in for it (2a, 8a).
#pragma once

#include <vector>

#include "sim/checks/call.h"
#include "store/store.h"

namespace plasmid::sim {

class Primaries {
 public:
  Primaries(Run& run, const Outages& outages, Catalog& catalog)
      : run_(run), outages_(outages), catalog_(catalog), drained_until_(run.scenario.nodes) {}

  // After each of a node's steps, and ahead of the Census.
  void take(NodeId node, const Store& store, bool is_draining);
  // At once, since a put may follow within the same step.
  void on_drain_started(NodeId node);
  // A node that stops refuses puts in its last step (8d).
  void set_last_step(NodeId node, bool is_in) {
    is_in ? void(in_last_step_.insert(node)) : void(in_last_step_.erase(node));
  }
  bool is_in_last_step(NodeId node) const { return in_last_step_.contains(node); }
  void on_drain_ended(NodeId node) {
    drained_until_[node] = std::min(drained_until_[node], run_.now());
  }
  void on_node_died(NodeId node);

  void judge_refusal(const Call& call, const Failure& failure);
  bool is_over_quota(const Call& call, OwnerId owner, NodeId node, std::uint64_t more) const;
  void judge_replication(const Call& call, Object& object, const Failure& failure);
  void judge_drained(NodeId node, const Store& store);
  // For a node that exits with status 0, though its drain is not over.
  void judge_no_last_copies(NodeId node);
  // After SIGTERM, before the deadline.
  void judge_left(NodeId node, const Store& store);

  bool was_draining(NodeId node, Time since) const { return drained_until_[node] >= since; }

 private:
  // Invariant I1 of journal/jobs.md.
  void follow_handover(Presence& presence, const Copy* copy);
  bool may_pass_quota(Object& object, NodeId node);
  bool has_stand_ins(const Presence& leaving) const;
  void check_promotion(const Presence& presence, const Store& store, const Copy& copy);
  bool may_lack_witnesses(const Call& call) const;
  bool could_be_replicated(const Call& call, const Object& object) const;

  Run& run_;
  const Outages& outages_;
  Catalog& catalog_;
  std::vector<Time> drained_until_;
  Set<NodeId> in_last_step_;
  Map<std::pair<const Object*, NodeId>, bool> past_quota_;
  // For each node: when its latest drain began, and the primaries that it had then.
  Map<NodeId, std::pair<Time, std::vector<const Presence*>>> drains_;
};

}  // namespace plasmid::sim
