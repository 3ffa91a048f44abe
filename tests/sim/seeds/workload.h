// What the workers do.
#pragma once

#include <functional>
#include <vector>

#include "sim/cluster/machine.h"
#include "sim/engine/menu.h"

namespace plasmid::sim {

class Workload {
 public:
  Workload(World& world, Machines& machines);

  // Gives the storm something to read.
  void begin();
  void make_call() { menu_.do_any(); }
  // Does nothing if the node that is drawn is down or paused.
  void with_client(const std::function<void(Client&)>& act);

  // Later calls may put into it.
  void remember(JobRecord& job) { jobs_.push_back(&job); }
  // Later calls may name it.
  void remember(Object& object) { saved_.push_back(&object); }

  // Asks owners where their objects are, to show what they know.
  void locate_replicated();
  // Reads objects again, to show what survived.
  void read_back();
  void list_all();
  // Puts drained nodes back in service. False if there were none.
  bool end_drains();
  void release_views();
  // Frees each owner's objects, or ends the owner.
  void clean_up();

  // Told of the nodes that a call involves, for faults to aim at.
  std::function<void(NodeId)> on_involved = [](NodeId) {};

 private:
  NodeId any_node() { return static_cast<NodeId>(dice_.below(machines_.size())); }
  Client* client_on(NodeId node);
  void with_objects(const std::function<void(Client&, const Objects&)>& act);
  std::uint64_t any_count();
  std::uint64_t any_size();
  bool can_afford(std::uint64_t bytes);
  Objects any_objects();

  void add_calls_on_jobs();
  // These four are in key_workload.cc.
  void add_calls_on_keys();
  KeyCalls::OnNamed on_named();
  void put_with_key(Client& client, JobRecord& job, const std::string& key);
  void look_up(Client& client, JobRecord& job, const std::string& key);
  void make_job(Client& client);
  Client::Saving any_saving();
  // For objects that are to be read at once.
  Client::Saving plain_saving() { return scenario_.is_of_jobs() ? any_saving() : Client::Saving{}; }
  Client& any_new_worker();

  void save(Client& client, bool scatters);
  void read_everywhere(Objects objects);
  void put_in_a_run(Client& client);
  void broadcast(Client& source);
  void gather_from_many();
  void free(Client& client, Objects objects);

  World& world_;
  Dice& dice_;
  const Scenario& scenario_;
  Machines& machines_;
  Menu menu_;
  Objects saved_;
  std::vector<JobRecord*> jobs_;
  std::uint64_t traffic_bytes_ = 0;
};

}  // namespace plasmid::sim
