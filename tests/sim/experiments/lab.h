// A cluster for an experiment: nodes on loopback, as LocalCluster makes them, with a worker each.
#pragma once

#include <string>
#include <vector>

#include "sim/cluster/machine.h"
#include "sim/experiments/experiments.h"

namespace plasmid::sim {

class Lab {
 public:
  struct Defaults {
    NodeId nodes;
    std::uint32_t cores;
    std::uint64_t store_bytes = 6 * kMiB;
    bool joins = false;
    bool has_datasets = false;
    RackId racks = 0;
    bool has_spares = false;  // The last eleventh of the nodes are not started.
    std::uint64_t bytes_per_second = 8 * kGiB;
    Duration latency = std::chrono::microseconds(5);
  };

  // What the nodes have used so far.
  struct Usage {
    Usage operator-(const Usage& earlier) const;
    // The most frequent kinds of message, with how many were sent in each second of `length`.
    std::string rates(Duration length) const;

    Duration cpu_time{};
    std::map<std::uint32_t, std::uint64_t> sent;  // By kind.
    std::uint64_t dials = 0;
  };

  Lab(const Knobs& knobs, Defaults defaults);

  NodeId nodes() const { return run.scenario.nodes; }
  NodeId started_nodes() const { return static_cast<NodeId>(workers_.size()); }
  Client& worker_on(NodeId node) { return *workers_[node]; }
  // Waits for them, and gives those that were saved.
  Objects save(Client& worker, const std::vector<Client::NewObject>& objects,
               std::uint64_t copies = 1);
  Objects put_on_each(std::uint64_t size);
  // Waits for them, and says how many failed.
  std::size_t get(Client& worker, const Objects& objects);
  // These two end the program if a check fails. `done` is asked each millisecond.
  void await(const std::function<bool()>& done);
  void wait(Duration length);

  Usage usage() const;

  World world;
  Run& run = world.run;
  Machines machines;

 private:
  std::vector<Client*> workers_;
};

// Prints the goal and the verdict, and returns the verdict.
bool conclude(std::string_view goal, bool is_met);

}  // namespace plasmid::sim
