#include "sim/checks/fairness.h"

#include <algorithm>
#include <numeric>

namespace plasmid::sim {
namespace {

using std::chrono::milliseconds;

constexpr std::uint64_t kBacklog = 12 * kMiB;
constexpr std::uint64_t kMeasured = 6 * kMiB;
// Shares are equal to within what is in flight.
constexpr std::uint64_t kTolerance = kMeasured / 4;
// The same from the very start, when the first to ask has the window to itself for a moment.
constexpr std::uint64_t kMeasuredInAll = 8 * kMiB;

std::vector<Objects> save_backlogs(Run& run, Client& pusher) {
  std::vector<Objects> backlogs(run.scenario.nodes - 1);
  for (Objects& backlog : backlogs) {
    const std::uint64_t size = run.dice.spread(32 * kKiB, run.scenario.largest_object);
    pusher.save(std::vector(kBacklog / size, Client::NewObject{size, pusher.node()}),
                [&backlog](Object& object) { backlog.push_back(&object); });
  }
  run.advance(milliseconds(2));
  return backlogs;
}

}  // namespace

void check_fairness(World& world, Machines& machines) {
  Run& run = world.run;
  Client& pusher = machines[0]->add_client();
  for (NodeId to = 1; run.scenario.kind == Kind::kUnfairTcp && to < machines.size(); ++to) {
    world.fabric.hosts[to].disfavour = run.dice.spread(1, 32);
  }
  const std::vector<Objects> backlogs = save_backlogs(run, pusher);
  for (NodeId to = 1; to < machines.size(); ++to) pusher.push(backlogs[to - 1], to);

  const Time start = run.now();
  auto shares = std::span(world.wiretap.landed_bytes()).subspan(1);
  Outage* freeze = nullptr;
  if (shares.size() > 2 && run.dice.one_in(2)) {
    run.advance(run.dice.up_to(milliseconds(4)));
    machines.back()->pause();
    freeze = &world.outages.begin({Outage::Kind::kStopped, machines.back()->id()});
    shares = shares.first(shares.size() - 1);
  }
  const auto advance_while = [&](auto holds) {
    const Time limit = start + 10 * run.scenario.timeout;
    while (holds() && run.now() < limit && run.violation().empty()) run.advance(milliseconds(1));
  };
  advance_while([&] { return std::ranges::min(shares) < kMiB; });
  const std::vector before(shares.begin(), shares.end());
  std::vector<std::uint64_t> gains(shares.size());
  advance_while([&] {
    std::ranges::transform(shares, before, gains.begin(), std::minus());
    return std::ranges::max(gains) < kMeasured;
  });

  const auto [least, most] = std::ranges::minmax(gains);
  if (most - least > kTolerance) {
    run.violate("5b equal shares", "one destination gains {} bytes and another {}", most, least);
  }
  advance_while([&] { return std::ranges::max(shares) < kMeasuredInAll; });
  if (const auto [low, high] = std::ranges::minmax(shares); high - low > kMeasuredInAll / 4) {
    run.violate("5b equal shares", "one destination has {} bytes and another {}", high, low);
  }
  const std::uint64_t bytes = std::reduce(shares.begin(), shares.end());
  const Duration ideal(bytes * std::nano::den / run.scenario.bytes_per_second);
  if (run.now() - start > ideal * 5 / 4 + 2 * run.scenario.tick()) {
    run.violate("5b no delay", "the link took {} s for what it can carry in {} s",
                seconds(run.now() - start), seconds(ideal));
  }
  if (freeze == nullptr) return;
  world.outages.end(*freeze);
  machines.back()->resume();
}

}  // namespace plasmid::sim
