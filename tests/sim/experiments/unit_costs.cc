// The work of ../calibrate.py, on simulated nodes.
#include "sim/experiments/lab.h"

namespace plasmid::sim {
namespace {

using namespace std::chrono_literals;

void report(Lab& lab, std::string_view what, std::uint64_t count,
            const std::function<void()>& work) {
  lab.wait(3s);
  const Lab::Usage before = lab.usage();
  work();
  lab.wait(3s);
  const double used = seconds((lab.usage() - before).cpu_time);
  fmt::print("{}: {:.1f} us\n", what, used * 1e6 / static_cast<double>(count));
}

}  // namespace

bool unit_costs(const Knobs& knobs) {
  Lab crowd(knobs, {.nodes = 100, .cores = 2});
  for (const char* what : {"a fetch, and half a connection", "a fetch from a connected node"}) {
    const Objects objects = crowd.put_on_each(1000);
    report(crowd, what, std::uint64_t{crowd.nodes()} * (crowd.nodes() - 1), [&] {
      for (NodeId node = 0; node < crowd.nodes(); ++node) crowd.get(crowd.worker_on(node), objects);
    });
  }
  Lab pair(knobs, {.nodes = 2, .cores = 2, .store_bytes = Scenario::kRoomyStore});
  const auto fetch = [&](std::string_view what, std::size_t count, std::uint64_t size,
                         std::uint64_t units) {
    const Objects objects = pair.save(pair.worker_on(0), {count, {size, 0}});
    report(pair, what, units, [&] { pair.get(pair.worker_on(1), objects); });
  };
  fetch("one of many small objects", 50'000, 100, 50'000);
  fetch("a MiB of large objects", 12, 4 * kMiB, 48);
  return true;
}

}  // namespace plasmid::sim
