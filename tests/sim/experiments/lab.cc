#include "sim/experiments/lab.h"

#include <boost/core/demangle.hpp>
#include <cstdlib>

#include "all_messages.h"

namespace plasmid::sim {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t kKindsShown = 5;

template <class... Ms>
std::string name_of_kind(std::uint32_t kind, wire::Kinds<Ms...> /*all*/) {
  const std::string name =
      ((kind == Ms::kKind ? boost::core::demangle(typeid(Ms).name()) : "") + ...);
  return name.substr(name.rfind(':') + 1);
}

Scenario scenario_for(const Knobs& knobs, Lab::Defaults defaults) {
  Scenario scenario;
  scenario.is_experiment = true;
  scenario.nodes = knobs.nodes.value_or(defaults.nodes);
  scenario.cores = knobs.cores.value_or(defaults.cores);
  scenario.joins = defaults.joins;
  if (defaults.has_datasets) scenario.kind = Kind::kDatasets;
  scenario.slowdown = knobs.slowdown;
  scenario.store_bytes = defaults.store_bytes;
  scenario.inflight_bytes = std::max(kMiB, defaults.store_bytes / 4);
  scenario.timeout = Duration(std::llround(knobs.timeout_seconds * std::nano::den));
  scenario.full_timeout = 3 * scenario.timeout;
  scenario.orphan_time = 360 * scenario.timeout;
  scenario.bytes_per_second = defaults.bytes_per_second;
  scenario.latency = defaults.latency;
  for (NodeId node = 0; defaults.racks > 0 && node < scenario.nodes; ++node)
    scenario.racks.push_back(node % defaults.racks);
  scenario.socket_bytes = 4 * kMiB;
  return scenario;
}

}  // namespace

Lab::Usage Lab::Usage::operator-(const Usage& earlier) const {
  Usage gain{cpu_time - earlier.cpu_time, sent, dials - earlier.dials};
  for (const auto& [kind, count] : earlier.sent) gain.sent[kind] -= count;
  return gain;
}

std::string Lab::Usage::rates(Duration length) const {
  std::vector<std::pair<std::uint64_t, std::uint32_t>> kinds;
  for (const auto& [kind, count] : sent) {
    if (count > 0) kinds.emplace_back(count, kind);
  }
  std::ranges::sort(kinds, std::greater());
  kinds.resize(std::min(kinds.size(), kKindsShown));
  const auto rate = [&](std::uint64_t count) {
    return std::round(10 * static_cast<double>(count) / seconds(length)) / 10;
  };
  std::string text = fmt::format("a second: {:.6g} dials", rate(dials));
  for (const auto& [count, kind] : kinds) {
    text += fmt::format(", {:.6g} {}", rate(count), name_of_kind(kind, wire::AllKinds{}));
  }
  return text;
}

Lab::Lab(const Knobs& knobs, Defaults defaults)
    : world(knobs.seed, scenario_for(knobs, defaults), knobs.prints_trace) {
  fmt::print("{} nodes on {} cores, with a timeout of {} s\n", nodes(), run.scenario.cores,
             knobs.timeout_seconds);
  for (NodeId node = 0; node < nodes() - (defaults.has_spares ? nodes() / 11 : 0); ++node) {
    machines.push_back(std::make_unique<Machine>(world, node));
    workers_.push_back(&machines.back()->add_client());
  }
  machines.resize(nodes());
  if (!defaults.joins) wait(3s);
}

Objects Lab::save(Client& worker, const std::vector<Client::NewObject>& objects,
                  std::uint64_t copies) {
  Objects saved;
  worker.save(objects, {copies}, [&](Object& object) { saved.push_back(&object); });
  await([&] { return worker.is_idle(); });
  return saved;
}

Objects Lab::put_on_each(std::uint64_t size) {
  Objects saved;
  for (Client* worker : workers_) {
    worker->save({{size, worker->node()}}, [&](Object& object) { saved.push_back(&object); });
  }
  await([&] { return saved.size() == nodes(); });
  return saved;
}

std::size_t Lab::get(Client& worker, const Objects& objects) {
  std::optional<std::size_t> failures;
  worker.get_then(objects, [&](std::size_t failed) { failures = failed; });
  await([&] { return failures.has_value(); });
  worker.release_views(0);
  return *failures;
}

void Lab::await(const std::function<bool()>& done) {
  const Time limit = run.now() + 1h;
  while (!done()) {
    if (run.now() > limit) run.violate("no hang", "the experiment is stuck");
    wait(1ms);
  }
}

void Lab::wait(Duration length) {
  std::fflush(stdout);
  run.advance(length);
  if (run.violation().empty()) return;
  fmt::print("{}\n", run.violation());
  std::exit(1);
}

Lab::Usage Lab::usage() const {
  Usage usage{.sent = {world.wiretap.sent().begin(), world.wiretap.sent().end()},
              .dials = world.fabric.sockets / 2};
  for (const auto& machine : machines) usage.cpu_time += machine ? machine->cpu_time() : 0s;
  return usage;
}

bool conclude(std::string_view goal, bool is_met) {
  fmt::print("goal: {}: {}\n", goal, is_met ? "met" : "MISSED");
  return is_met;
}

}  // namespace plasmid::sim
