// One node's own link stalls, or is lost, while that node writes to and reads from all the others.
#include "sim/experiments/lab.h"
#include "sim/seeds/faults.h"
#include "wire/job_messages.h"

namespace plasmid::sim {
namespace {

using namespace std::chrono_literals;

class OwnLinkRun {
 public:
  static constexpr NodeId kVictim = 1;

  OwnLinkRun(const Knobs& knobs, NodeId nodes)
      : lab(knobs, {.nodes = nodes,
                    .cores = knobs.nodes.value_or(nodes),
                    .store_bytes = 256 * kMiB,
                    .racks = 10,
                    .bytes_per_second = 12 * kMiB,
                    .latency = 100us}) {
    lab.worker_on(0).jobs().make(2, true, [this](JobRecord& job) { job_ = &job; });
    lab.await([this] { return job_ != nullptr; });
    save(kVictim, {{kKiB, kVictim}});
    lab.await([this] { return is_idle(); });
    saved.clear();
  }

  // To each node in turn, but for the victim.
  std::vector<Client::NewObject> arguments(std::size_t count) {
    std::vector<Client::NewObject> objects;
    for (std::size_t i = 0; objects.size() < count; ++i) {
      const auto home = static_cast<NodeId>(i % lab.nodes());
      if (home != kVictim) objects.push_back({lab.run.dice.spread(kKiB, 50 * kKiB), home});
    }
    return objects;
  }

  void save(NodeId node, const std::vector<Client::NewObject>& objects) {
    writer_ = node;
    lab.worker_on(node).save(objects, {2, job_}, [this](Object& made) { saved.push_back(&made); });
  }
  bool is_idle() { return lab.worker_on(writer_).is_idle(); }

  // Both ways, and from the catalog too.
  void cut(Duration length) {
    Outage out{.kind = Outage::Kind::kCut,
               .from = std::vector<bool>(lab.nodes() + 1),
               .to = std::vector<bool>(lab.nodes() + 1, true)};
    out.from[kVictim] = true;
    out.to[kVictim] = false;
    Outage in = out;
    std::swap(in.from, in.to);
    for (Outage* outage : {&lab.world.outages.begin(out), &lab.world.outages.begin(in)})
      lab.run.after(length, [this, outage] { lab.world.outages.end(*outage); });
  }

  Transfer::Counts counts() { return lab.machines[kVictim]->core().transfer().counts(); }

  Lab lab;
  Objects saved;

 private:
  JobRecord* job_ = nullptr;
  NodeId writer_ = 0;
};

double times_the_bytes_of(const Objects& objects, std::uint64_t bytes) {
  std::uint64_t all = 0;
  for (const Object* object : objects) all += object->ref.size;
  return static_cast<double>(bytes) / static_cast<double>(all);
}

// The link stalls for that long soon after each call begins, and then again.
bool sits_out_stalls(OwnLinkRun& run, Duration stall) {
  constexpr std::size_t kObjects = 1200;
  constexpr double kMostTimes = 1.3;
  constexpr NodeId kVictim = OwnLinkRun::kVictim;
  Lab& lab = run.lab;
  const Duration rest = lab.run.scenario.timeout;
  const auto stall_twice = [&] {
    for (const Duration start : {Duration(20ms), 20ms + stall + (rest / 2)})
      lab.run.after(start, [&run, stall] { run.cut(stall); });
  };
  run.saved.clear();
  const Transfer::Counts before = run.counts();
  stall_twice();
  run.save(kVictim, run.arguments(kObjects));
  lab.await([&] { return run.is_idle(); });
  const double sent = times_the_bytes_of(run.saved, run.counts().sent_bytes - before.sent_bytes);
  const std::size_t at_home = std::ranges::count_if(
      run.saved, [](const Object* object) { return node_at(object->ref.home) != kVictim; });
  lab.wait(2 * rest);

  run.saved.clear();
  run.save(0, run.arguments(kObjects));
  lab.await([&] { return run.is_idle(); });
  const std::uint64_t received_before = run.counts().received_bytes;
  const Lab::Usage usage = lab.usage();
  stall_twice();
  const std::size_t failed = lab.get(lab.worker_on(kVictim), run.saved);
  const double read = times_the_bytes_of(run.saved, run.counts().received_bytes - received_before);
  const std::uint64_t seeks = (lab.usage() - usage).sent[wire::Seek::kKind];
  lab.wait(2 * rest);
  fmt::print(
      "stalls of {:.1f} s: a scatter sends {:.2f} times its bytes, and saves {} of {} where named; "
      "a gather reads {:.2f} times its bytes, fails {}, and sends {} Seeks\n",
      seconds(stall), sent, at_home, kObjects, read, failed, seeks);
  return at_home == kObjects && failed == 0 && std::max(sent, read) <= kMostTimes &&
         seeks < lab.nodes();
}

}  // namespace

bool stalled_link(const Knobs& knobs) {
  OwnLinkRun run(knobs, 600);
  bool is_met = true;
  for (const int percent : {10, 20, 35, 48})
    is_met = sits_out_stalls(run, run.lab.run.scenario.timeout * percent / 100) && is_met;
  return conclude("no failure, no other home, no search of all, and 1.3 times the bytes at most",
                  is_met);
}

bool lost_link(const Knobs& knobs) {
  constexpr NodeId kVictim = OwnLinkRun::kVictim;
  OwnLinkRun run(knobs, 1000);
  Lab& lab = run.lab;
  const Duration timeout = lab.run.scenario.timeout;
  bool is_met = true;
  const auto time = [&](std::string_view name, const std::function<bool()>& succeeds) {
    run.cut(3 * timeout);
    const Time start = lab.run.now();
    const bool has_failed = !succeeds();
    const Duration took = lab.run.now() - start;
    fmt::print("{}: {} after {:.2f} s\n", name, has_failed ? "fails" : "succeeds", seconds(took));
    is_met = is_met && has_failed && took <= timeout;
    lab.wait(std::max(start + (5 * timeout) - lab.run.now(), Duration()));
  };
  const auto saves = [&](NodeId node, const std::vector<Client::NewObject>& objects) {
    run.saved.clear();
    run.save(node, objects);
    lab.await([&] { return run.is_idle(); });
    return run.saved.size() == objects.size();
  };
  time("a put", [&] { return saves(kVictim, {{kKiB, kVictim}}); });
  is_met = saves(kVictim, {{kKiB, kVictim}}) && is_met;
  time("a scatter", [&] { return saves(kVictim, run.arguments(lab.nodes())); });
  is_met = saves(0, run.arguments(lab.nodes())) && is_met;
  time("a gather", [&] { return lab.get(lab.worker_on(kVictim), run.saved) == 0; });
  return conclude("each call raises within the timeout, and the next succeeds", is_met);
}

}  // namespace plasmid::sim
