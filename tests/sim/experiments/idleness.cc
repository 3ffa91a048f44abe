// Experiments on what it costs to know who is alive, when little is going on.
#include "sim/experiments/lab.h"
#include "sim/seeds/faults.h"

namespace plasmid::sim {
namespace {

using namespace std::chrono_literals;

constexpr std::uint64_t kOwnedBytes = 1000;

std::vector<Client::NewObject> one_for_each(NodeId nodes) {
  std::vector<Client::NewObject> objects;
  for (NodeId node = 0; node < nodes; ++node) objects.push_back({kOwnedBytes, node});
  return objects;
}

}  // namespace

// Workers on one node own an object with two copies on every node, and then do nothing.
bool idle_owners(const Knobs& knobs) {
  Lab lab(knobs, {.nodes = 2000, .cores = 64});
  Machine& host = *lab.machines[0];
  std::uint64_t owners = 0;
  double cores = 0;
  for (const std::uint64_t wanted : {0, 4, 64}) {
    for (; owners < wanted; ++owners) lab.save(host.add_client(), one_for_each(lab.nodes()), 2);
    lab.wait(3s);
    const Lab::Usage before = lab.usage();
    const Duration hosts_before = host.cpu_time();
    lab.wait(8s);
    const Lab::Usage used = lab.usage() - before;
    cores = seconds(host.cpu_time() - hosts_before) / 8;
    fmt::print("{} owners: their node uses {:.3f}% of a core, and the mean node {:.3f}%\n    {}\n",
               owners, 100 * cores, 100 * seconds(used.cpu_time) / 8 / lab.nodes(), used.rates(8s));
  }
  return conclude("0.5% of a core", cores <= 0.005);
}

// An idle owner has more holders than its node pings in time, and is cut off from one at a time.
bool cut_from_a_holder(const Knobs& knobs) {
  Lab lab(knobs, {.nodes = 500, .cores = 64});
  const Duration timeout = lab.run.scenario.timeout;
  const Objects objects = lab.save(lab.worker_on(0), one_for_each(lab.nodes()), 2);
  Faults faults(lab.world, lab.machines);
  Duration longest{};
  for (NodeId holder = 1; holder < lab.nodes(); holder += (lab.nodes() / 6) + 1) {
    lab.wait(lab.run.dice.up_to(timeout));
    const Time start = lab.run.now();
    faults.separate(0, holder, 1000 * timeout);
    const auto has_it = [&](const auto& machine) {
      const Copy* copy = machine->core().store().find(objects.at(holder)->ref.id);
      return copy != nullptr && copy->is_whole();
    };
    lab.await([&] {
      return std::ranges::count_if(lab.machines, has_it) > 2 ||
             lab.run.now() > start + (4 * timeout);
    });
    fmt::print("its copy is replaced after {:.2f} s\n", seconds(lab.run.now() - start));
    longest = std::max(longest, lab.run.now() - start);
    faults.heal();
  }
  return conclude("1.5 T", longest <= timeout * 3 / 2);
}

// One node has been frozen for three timeouts. Each call comes from a new worker.
bool dead_node(const Knobs& knobs) {
  Lab lab(knobs, {.nodes = 10, .cores = 4});
  const Duration timeout = lab.run.scenario.timeout;
  constexpr NodeId kCaller = 0;
  constexpr NodeId kDead = 1;  // The caller's first choice for a second copy.
  const Objects owned_there = lab.save(lab.worker_on(kDead), {{kOwnedBytes, kDead}});
  const Objects held_there = lab.save(lab.worker_on(2), {{kOwnedBytes, kDead}});
  const auto time = [&](std::string_view name, const std::function<bool(Client&)>& call) {
    Duration longest{};
    for (int i = 0; i < 3; ++i) {
      Client& worker = lab.machines[kCaller]->add_client();
      const Time start = lab.run.now();
      const bool is_complete = call(worker);
      longest = std::max(longest, lab.run.now() - start);
      fmt::print("{}: {} after {:.3f} s\n", name, is_complete ? "succeeds" : "fails",
                 seconds(lab.run.now() - start));
      worker.close();
      lab.wait(timeout);
    }
    return longest;
  };
  Faults faults(lab.world, lab.machines);
  faults.pause(kDead, 1000 * timeout);
  lab.wait(3 * timeout);
  const Duration put = time("a put with two copies", [&](Client& worker) {
    return !lab.save(worker, {{kOwnedBytes, kCaller}}, 2).empty();
  });
  const Duration others = std::max({
      time("a scatter to all",
           [&](Client& one) {
             return lab.save(one, one_for_each(lab.nodes())).size() == lab.nodes();
           }),
      time("a get of what it owns", [&](Client& one) { return lab.get(one, owned_there) == 0; }),
      time("a get of what it holds", [&](Client& one) { return lab.get(one, held_there) == 0; }),
  });
  faults.heal();
  const bool recovers = lab.get(lab.worker_on(kCaller), owned_there) == 0;
  fmt::print("a get just after it thaws: {}\n", recovers ? "succeeds" : "fails");
  return conclude("a put waits for nothing, no call for T/5, and the thaw is seen at once",
                  put < timeout / 100 && others < timeout / 5 && recovers);
}

}  // namespace plasmid::sim
