// What goes wrong. Most faults end by themselves; some last until heal().
#pragma once

#include <functional>
#include <map>

#include "sim/cluster/machine.h"
#include "sim/engine/menu.h"

namespace plasmid::sim {

class Faults {
 public:
  // The length of a death that heal() does not end either.
  static constexpr Duration kNeverReturns = std::chrono::hours(1000);

  Faults(World& world, Machines& machines);

  void strike();
  // The next fault is likely to hit this node.
  void aim_at(NodeId node) { target_ = node; }
  void heal();

  void pause(NodeId node, Duration length);
  void pause(Client& worker, Duration length);
  void kill(NodeId node, Duration length);
  // SIGTERM. Its workers leave after `notice`. It restarts `length` after it has exited.
  void terminate(NodeId node, Duration notice, Duration length);
  // An operator at `from` declares it gone, whether it lives or not.
  void remove(NodeId node, NodeId from);
  void isolate(NodeId node, Duration length);
  void separate(NodeId one, NodeId other, Duration length);
  // Its firewall answers all that comes with a reset, as a machine without a node does.
  void refuse(NodeId node, Duration length);
  // One way, the other, or both.
  void cut_any_way(Outage outage, Duration length);
  // Kills all its nodes, or cuts its uplink.
  void fail_rack(RackId rack, bool kills, Duration length);
  void slow_down(NodeId node, std::uint64_t bytes_per_second, Duration length);
  // It is killed, and starts `length` later with those rows, whoever may know better.
  void restore_catalog(catalog::Rows rows, Duration length);
  void damage(Presence& presence);
  void fail_disk(NodeId node, std::uint64_t Drive::* which, std::uint64_t jobs, Duration length);

 private:
  NodeId victim();
  Duration any_length();
  void until_healed(Duration length, std::function<void()> undo);
  void suffer(Outage outage, Duration length, std::function<void()> undo = [] {});
  Outage isolation_of(NodeId node) const;

  void add_faults_of_jobs();
  void stop(NodeId node, Duration length, Outage* silence);
  void on_exit(NodeId node, Duration length);
  Duration any_absence();

  void add_faults_of_catalog();
  void stop_catalog(Duration length, std::function<void()> undo);
  // `takes_next` is asked for each node.
  Outage cut_from_catalog(const std::function<bool()>& takes_next) const;
  void kill_catalog(Duration length);
  void pause_catalog(Duration length);
  void cut_catalog(Duration length);
  void fill_catalogs_disk(Duration length);
  void swap_catalogs_directory(Duration length);

  void reset_connection();
  void cut();
  void pause_owner();
  void slow_down();
  void squeeze_heap();
  void crowd_cores();
  void damage_wire();
  void damage_copy();
  void fail_disk();

  World& world_;
  Run& run_;
  Dice& dice_;
  Machines& machines_;
  Menu menu_;
  NodeId target_ = 0;
  NodeId never_returning_ = 0;
  std::map<std::uint64_t, std::function<void()>> to_undo_;
  std::uint64_t next_fault_ = 0;
  bool has_catalog_fault_ = false;
  catalog::Rows backup_;
};

}  // namespace plasmid::sim
