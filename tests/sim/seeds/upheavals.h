// What can happen to a cluster's membership. After each, every view must come right again.
#pragma once

#include <optional>

#include "sim/seeds/faults.h"

namespace plasmid::sim {

class Upheavals {
 public:
  Upheavals(World& world, Machines& machines, Faults& faults)
      : world_(world), machines_(machines), faults_(faults) {}

  // Each of these leaves the network whole. Node 0 never dies.
  void kill_one() { kill_some(1); }
  void kill_a_tenth() { kill_some((machines_.size() + 9) / 10); }
  void restart_the_dead() { faults_.heal(); }
  void restart_at_once();
  void remove_a_living_node();
  void flap();
  void cut_one_way();
  void cut_from_some();
  void split_for_long();
  void slow_a_node();
  void pause_all();

  // How long it took until all views were right. If they are not within `limit`, that violates
  // `rule`.
  Duration await_agreement(std::string_view rule, Duration limit);
  // Only if the scenario retires members soon.
  void await_retirements();

 private:
  NodeId any_but_the_first() { return static_cast<NodeId>(dice_.between(1, machines_.size() - 1)); }
  void kill_some(std::size_t count);
  // Loses packets from those for which `is_inside` holds to the others, and waits for the heal.
  void cut(const std::function<bool(NodeId)>& is_inside, Duration length);

  World& world_;
  Machines& machines_;
  Faults& faults_;
  Run& run_ = world_.run;
  Dice& dice_ = run_.dice;
  Duration timeout_ = run_.scenario.timeout;
};

}  // namespace plasmid::sim
