// How the view of a large cluster fares through joins, deaths and cuts.
#include "sim/experiments/lab.h"
#include "sim/seeds/upheavals.h"

namespace plasmid::sim {

// All nodes start at once, and join through the catalog.
bool members(const Knobs& knobs) {
  Lab lab(knobs, {.nodes = 1000, .cores = 20'000, .store_bytes = kMiB, .joins = true});
  const Duration timeout = lab.run.scenario.timeout;
  Faults faults(lab.world, lab.machines);
  Upheavals upheavals(lab.world, lab.machines, faults);
  const auto measure = [&](std::string_view name, void (Upheavals::*upheaval)()) {
    const Lab::Usage before = lab.usage();
    const Time start = lab.run.now();
    if (upheaval != nullptr) (upheavals.*upheaval)();
    const Duration took = upheavals.await_agreement("view converges", 30 * timeout);
    lab.wait(timeout / 2);
    const Lab::Usage used = lab.usage() - before;
    const Duration length = (lab.run.now() - start) * lab.nodes();
    fmt::print(
        "{}: all views are right after {:.2f} s; a node uses {:.3f}% of a core, and sends {}\n",
        name, seconds(took), 100 * seconds(used.cpu_time) / seconds(length), used.rates(length));
    return took;
  };
  const Duration joined = measure("all join", nullptr);
  lab.wait(timeout);
  measure("idle", nullptr);
  const Duration one_died = measure("one dies", &Upheavals::kill_one);
  const Duration many_died = measure("a tenth die", &Upheavals::kill_a_tenth);
  measure("idle beside the dead", nullptr);
  measure("the dead restart", &Upheavals::restart_the_dead);
  measure("one restarts at once", &Upheavals::restart_at_once);
  measure("a living node is removed", &Upheavals::remove_a_living_node);
  measure("one flaps", &Upheavals::flap);
  measure("one is cut off", &Upheavals::cut_one_way);
  measure("one is cut off from some", &Upheavals::cut_from_some);
  measure("one hardly runs", &Upheavals::slow_a_node);
  measure("two parts were apart", &Upheavals::split_for_long);
  measure("all pause", &Upheavals::pause_all);
  fmt::print("{} times a node had a member down without cause\n", lab.world.views.false_downs());
  return conclude("all join in 10 s, and all know of deaths within the timeout",
                  joined <= std::chrono::seconds(10) && std::max(one_died, many_died) <= timeout);
}

}  // namespace plasmid::sim
