// What workers do with datasets, beside the Workload's calls on objects.
#pragma once

#include "sim/seeds/workload.h"

namespace plasmid::sim {

class DatasetWorkload {
 public:
  DatasetWorkload(World& world, Machines& machines, Workload& workload);

  // Puts one dataset after another, until they come to more than the stores hold.
  void overfill();
  void make_call() { menu_.do_any(); }
  // Once all has healed: opens each dataset, sees that the live ones have their primaries and that
  // the ended ones are gone, and then frees them all.
  void wind_down(Duration patience);

 private:
  DatasetRecord& add(std::uint8_t copies);
  // Null if no put has given a name yet.
  DatasetRecord* any_named();
  void open_everywhere(DatasetRecord& dataset);
  Client& any_new_worker();
  void close_all();
  void await_answers(Duration patience);
  // A live dataset that has a copy and too few primaries, by a listing. Empty if there is none.
  std::string unrepaired();

  World& world_;
  Run& run_;
  Dice& dice_;
  Machines& machines_;
  Workload& workload_;
  Menu menu_;
  std::vector<DatasetRecord*> paths_;
};

}  // namespace plasmid::sim
