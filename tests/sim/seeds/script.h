// The moves from which the scripted beginnings of seeds are made.
#pragma once

#include "sim/seeds/faults.h"
#include "sim/seeds/workload.h"

namespace plasmid::sim {

// What a script acts on.
struct Stage {
  World& world;
  Machines& machines;
  Faults& faults;
  Workload& workload;
};

class Script {
 public:
  explicit Script(const Stage& stage)
      : world_(stage.world),
        machines_(stage.machines),
        faults_(stage.faults),
        workload_(stage.workload) {}

 protected:
  static constexpr Duration kForGood = std::chrono::hours(10);

  Client& worker_on(NodeId node) { return machines_[node]->add_client(); }
  void await_answers();
  // Waits until they are saved. Later calls may name them.
  Objects save(Client& owner, const std::vector<Client::NewObject>& objects, Client::Saving saving);
  Objects save(Client& owner, const std::vector<Client::NewObject>& objects, std::uint64_t copies) {
    return save(owner, objects, Client::Saving{copies});
  }
  void cache_on(NodeId node, const Objects& objects);
  // Every node acts as if room were short.
  void demand_room();
  void silence(NodeId node, Duration length);
  void fail(NodeId node, Duration length);
  void require_copies(const Objects& objects, std::string_view complaint);
  void require_none(const Objects& objects, std::string_view complaint);

  World& world_;
  Machines& machines_;
  Faults& faults_;
  Workload& workload_;
  Run& run_ = world_.run;
  Dice& dice_ = run_.dice;
  Duration timeout_ = run_.scenario.timeout;
  Duration tick_ = run_.scenario.tick();
};

// A coincidence that chance hardly ever brings about.
void lay_ambush(const Stage& stage);
// A call of more objects than a node looks at together, some of which are lost.
void make_long_call(const Stage& stage);
// Puts and scatters that each fit the stores, and together do not.
void race_for_room(const Stage& stage);
// A loss that makes cached copies the last ones, just as repairs want their room.
void endanger_last_copies(const Stage& stage);
// Some Upheavals, before any object exists.
void shake_membership(const Stage& stage);
// One of the hard cases and counter-examples of journal/jobs.md.
void play_job_case(const Stage& stage);
// A job's creator, or its holders, are away for longer than --orphan-time.
void play_long_absence(const Stage& stage);
// The catalog is restored from a copy, while those who know better are dead or silent.
void play_old_catalog(const Stage& stage);
// A coincidence around a change of a job's steward or recorders.
void lay_job_ambush(const Stage& stage);
// An all-to-all gather on too few cores.
void overload(const Stage& stage);

}  // namespace plasmid::sim
