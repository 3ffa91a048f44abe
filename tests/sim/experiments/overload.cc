// Experiments in which cores are short.
#include "sim/experiments/lab.h"
#include "sim/seeds/faults.h"

namespace plasmid::sim {
namespace {

using namespace std::chrono_literals;

constexpr std::uint64_t kObjectBytes = 1000;

// Every node gathers a new object from every node, again and again, each time after a random
// period.
class Gathers {
 public:
  explicit Gathers(Lab& lab) : lab_(lab), next_round_(lab.nodes()) {}

  // Connects the nodes one at a time. Returns the CPU time that one more gather then takes.
  Duration warm_up() {
    const auto gather_in_turn = [&] {
      const Objects objects = lab_.put_on_each(kObjectBytes);
      for (NodeId node = 0; node < lab_.nodes(); ++node) lab_.get(lab_.worker_on(node), objects);
      lab_.wait(lab_.run.scenario.timeout / 4);  // For the reports to the owners.
    };
    gather_in_turn();
    const Lab::Usage before = lab_.usage();
    gather_in_turn();
    return (lab_.usage() - before).cpu_time / lab_.nodes();
  }

  // The nodes before `first` take no part.
  void start(Duration period, Duration length, NodeId first = 0) {
    period_ = period;
    while (std::ssize(rounds_) < 2 + (2 * length / period)) {
      Objects& round = rounds_.emplace_back(lab_.put_on_each(kObjectBytes));
      std::erase_if(round, [&](const Object* one) { return node_at(one->ref.home) < first; });
    }
    for (NodeId node = first; node < lab_.nodes(); ++node) {
      lab_.run.after(period * node / lab_.nodes(), [this, node] { gather(node); });
    }
  }

  // Lets that time pass, and returns the good gathers in a second of it.
  double report(std::string_view name, Duration length) {
    const Lab::Usage before = lab_.usage();
    good_ = 0;
    waits_.clear();
    lab_.wait(length);
    const Lab::Usage used = lab_.usage() - before;
    std::ranges::sort(waits_);
    const double rate = static_cast<double>(good_) / seconds(length);
    fmt::print(
        "{}: {:.1f} good gathers a second, {} failed, median {:.2f} s; nodes use {:.2f} cores and "
        "{} sockets\n    {}\n",
        name, rate, waits_.size() - good_, waits_.empty() ? 0 : seconds(waits_[waits_.size() / 2]),
        seconds(used.cpu_time) / seconds(length), lab_.world.fabric.open_sockets,
        used.rates(length));
    return rate;
  }

  std::uint64_t failed() const { return failed_; }

 private:
  void gather(NodeId node) {
    Run& run = lab_.run;
    Client& worker = lab_.worker_on(node);
    const Time due = run.now() + period_ / 2 + run.dice.up_to(period_);
    worker.get_then(rounds_.at(next_round_[node]++),
                    [=, this, &run, &worker, start = run.now()](std::size_t failures) {
                      waits_.push_back(run.now() - start);
                      ++(failures == 0 ? good_ : failed_);
                      worker.release_views(0);
                      run.at(due, [this, node] { gather(node); });
                    });
  }

  Lab& lab_;
  Duration period_{};
  std::vector<Objects> rounds_;
  std::vector<std::size_t> next_round_;
  std::vector<Duration> waits_;  // This and good_ are since the last report.
  std::uint64_t good_ = 0;
  std::uint64_t failed_ = 0;
};

constexpr Duration kLongestCrowd = 60s;

struct Crowd {
  Duration took;
  std::uint64_t sockets;
  std::uint64_t failed;
};

Crowd gather_at_once(const Knobs& knobs) {
  Lab lab(knobs, {.nodes = 500, .cores = 12});
  const Objects objects = lab.put_on_each(kObjectBytes);
  const Lab::Usage before = lab.usage();
  const Time start = lab.run.now();
  std::uint64_t answered = 0;
  std::uint64_t failed = 0;
  for (NodeId node = 0; node < lab.nodes(); ++node) {
    lab.worker_on(node).get_then(objects, [&](std::size_t failures) {
      ++answered;
      failed += failures > 0 ? 1 : 0;
    });
  }
  lab.await([&] { return answered == lab.nodes() || lab.run.now() - start >= kLongestCrowd; });
  if (answered < lab.nodes()) fmt::print("stopped with {} gathers to go\n", lab.nodes() - answered);
  const Crowd crowd{lab.run.now() - start, lab.world.fabric.most_open_sockets, failed};
  fmt::print("{:.2f} s, {} gathers failed, {} members seen down, at most {} sockets\n    {}\n",
             seconds(crowd.took), failed, lab.world.views.false_downs(), crowd.sockets,
             (lab.usage() - before).rates(crowd.took));
  return crowd;
}

}  // namespace

// A steady load takes 80% of the cores, and all nodes pause for 4 s.
bool storm(const Knobs& knobs) {
  Lab lab(knobs, {.nodes = 260, .cores = 2});
  Gathers gathers(lab);
  const Duration period = gathers.warm_up() * lab.nodes() * 5 / 4 / lab.run.scenario.cores;
  fmt::print("each node gathers from all once in {:.1f} s\n", seconds(period));
  gathers.start(period, 64s);
  const double before = gathers.report("before the pause", 10s);
  for (const auto& machine : lab.machines) machine->pause();
  lab.wait(4s);
  for (const auto& machine : lab.machines) machine->resume();
  gathers.report("0 to 20 s after it", 20s);
  const double share = gathers.report("20 to 50 s after it", 30s) / before;
  fmt::print("throughput is {:.2f} of what it was, after {} false errors and at most {} sockets\n",
             share, gathers.failed(), lab.world.fabric.most_open_sockets);
  fmt::print("{} times a node had a member down\n", lab.world.views.false_downs());
  return conclude("0.9, and no false error", share >= 0.9 && gathers.failed() == 0);
}

// Gathers follow each other without a pause, so probes are rationed throughout. Some of the readers
// also get an object from each of a few other nodes, which have just met with a fault each.
bool faults_under_load(const Knobs& knobs) {
  constexpr std::array kFaults{"a frozen node",  "an isolated node",
                               "a frozen owner", "a node cut off from the readers",
                               "a short pause",  "a short cut"};
  constexpr NodeId kLasting = 4;
  constexpr NodeId kFirst = kFaults.size();
  constexpr NodeId kReaders = 8;
  Lab lab(knobs, {.nodes = 128, .cores = 1});
  const Duration timeout = lab.run.scenario.timeout;
  std::vector<Objects> sought;
  for (NodeId node = 0; node < kFirst; ++node) {
    sought.push_back(lab.save(lab.worker_on(node), {{kObjectBytes, node}}));
  }
  Gathers gathers(lab);
  gathers.start(timeout / 10, 2 * timeout, kFirst);
  Gathers more(lab);  // A node probes freely between two gathers, unless a third is under way.
  more.start(timeout / 10, 2 * timeout, kFirst);
  gathers.report("before the faults", timeout);
  Faults faults(lab.world, lab.machines);
  faults.pause(0, 100 * timeout);
  faults.isolate(1, 100 * timeout);
  faults.pause(lab.worker_on(2), 100 * timeout);
  faults.pause(4, timeout * 12 / 25);
  faults.isolate(5, timeout * 12 / 25);
  std::array<Duration, kFirst> took{};
  std::array<NodeId, kFirst> right{};
  const Time start = lab.run.now();
  for (NodeId reader = kFirst; reader < kFirst + kReaders; ++reader) {
    faults.separate(3, reader, 100 * timeout);
    for (NodeId node = 0; node < kFirst; ++node) {
      lab.machines[reader]->add_client().get_then(sought[node], [&, node](std::size_t failures) {
        took.at(node) = lab.run.now() - start;
        right.at(node) +=
            (node < kLasting ? failures > 0 && took.at(node) <= timeout : failures == 0) ? 1 : 0;
      });
    }
  }
  gathers.report("after them", 2 * timeout);
  for (NodeId node = 0; node < kFirst; ++node) {
    fmt::print("{}: {} of {} gets are right and in time, the last after {:.2f} s\n",
               kFaults.at(node), right.at(node), kReaders, seconds(took.at(node)));
  }
  return conclude("errors within T for the lasting faults, and no others",
                  std::ranges::min(right) == kReaders && gathers.failed() == 0);
}

// The cut comes when TCP has nothing outstanding, and the holder's observers still reach it.
bool cut_under_load(const Knobs& knobs) {
  constexpr NodeId kReaders = 8;
  Lab lab(knobs, {.nodes = 128, .cores = 1});
  const Duration timeout = lab.run.scenario.timeout;
  Gathers gathers(lab);
  gathers.warm_up();
  gathers.start(timeout / 10, 2 * timeout, 1);
  Gathers more(lab);  // A node probes freely between two gathers, unless a third is under way.
  more.start(timeout / 10, 2 * timeout, 1);
  gathers.report("before the cut", timeout / 2);
  const Objects sought = lab.save(lab.worker_on(0), {{kObjectBytes, 0}});
  Faults faults(lab.world, lab.machines);
  faults.pause(0, timeout / 10);
  const Time cut_at = lab.run.now() + (timeout / 20);
  NodeId in_time = 0;
  for (NodeId reader = 1; reader <= kReaders; ++reader) {
    lab.machines[reader]->add_client().get_then(sought, [&](std::size_t /*failures*/) {
      fmt::print("a get ended {:.2f} s after the cut\n", seconds(lab.run.now() - cut_at));
      if (lab.run.now() <= cut_at + timeout) ++in_time;
    });
    lab.run.at(cut_at, [&, reader] { faults.separate(0, reader, 100 * timeout); });
  }
  gathers.report("after it", 3 * timeout);
  return conclude("each get ends within T", in_time == kReaders);
}

// All nodes get one object, whose owner's link cannot carry a pong for each of them in every round
// of probes. The seed chooses the link's rate, and whether it slows before the gets or during them.
bool slow_source(const Knobs& knobs) {
  Lab lab(knobs, {.nodes = 1000, .cores = 0, .store_bytes = 2 * kMiB});
  const Objects sought = lab.save(lab.worker_on(0), {{500 * kKiB, 0}});
  const std::uint64_t rate = lab.run.dice.spread(100 * kKiB, 300 * kKiB);
  const Duration from = lab.run.dice.one_in(2) ? Duration() : lab.run.dice.spread(20us, 2ms);
  lab.run.after(from, [&] { lab.world.fabric.hosts[0].bytes_per_second = rate; });
  const Time start = lab.run.now();
  std::size_t ended = 1;
  std::size_t failed = 0;
  for (NodeId reader = 1; reader < lab.nodes(); ++reader) {
    lab.worker_on(reader).get_then(sought, [&](std::size_t failures) {
      ++ended;
      failed += failures;
    });
  }
  lab.await([&] { return ended == lab.nodes(); });
  fmt::print("at {}/s from {:.4f} s on, {} gets failed, and the last ended after {:.2f} s\n",
             format_size(rate), seconds(from), failed, seconds(lab.run.now() - start));
  return conclude("no false error", failed == 0);
}

// Every node gathers from all at the same moment, with no connection made yet. Then the same, with
// a timeout so long that the failure detector never acts.
bool all_to_all(const Knobs& knobs) {
  const Crowd watched = gather_at_once(knobs);
  Knobs patient = knobs;
  patient.timeout_seconds = 600;
  const Crowd unwatched = gather_at_once(patient);
  const double time = seconds(watched.took) / seconds(unwatched.took);
  const double sockets =
      static_cast<double>(watched.sockets) / static_cast<double>(unwatched.sockets);
  fmt::print("failure detection multiplies the time by {:.2f} and the sockets by {:.2f}\n", time,
             sockets);
  return conclude("1.05 for each, and no false error",
                  time <= 1.05 && sockets <= 1.05 && watched.failed == 0);
}

// An owner's node thaws on a slow core, first with no callers, and then after all others have
// called in vain.
bool thawed_node(const Knobs& knobs) {
  constexpr std::uint32_t kSlowdown = 16;
  Lab lab(knobs, {.nodes = 200, .cores = 200});
  const Duration timeout = lab.run.scenario.timeout;
  const auto get_after_thaw = [&](NodeId owner, NodeId callers) {
    const Objects owned = lab.save(lab.worker_on(owner), {{kObjectBytes, owner}});
    Faults faults(lab.world, lab.machines);
    faults.pause(owner, 1000 * timeout);
    for (int round = 0; round < 3; ++round) {
      for (NodeId node = lab.nodes() - callers; node < lab.nodes(); ++node)
        lab.worker_on(node).get_then(owned, [](std::size_t /*failures*/) {});
      lab.wait(timeout);
    }
    lab.machines[owner]->set_slowdown(kSlowdown * knobs.slowdown);
    faults.heal();
    fmt::print("a get just after the thaw, with {} earlier callers\n", callers);
    return lab.get(lab.worker_on(2), owned) == 0;
  };
  return conclude("both succeed", get_after_thaw(0, 0) && get_after_thaw(1, lab.nodes() - 3));
}

}  // namespace plasmid::sim
