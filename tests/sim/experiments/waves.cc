// The main job, while a tenth of the machines go in the middle of its scatters and new ones join.
// It follows `plasmid bench wave --writes`, with smaller objects on slower links.
#include <numeric>

#include "sim/experiments/lab.h"
#include "sim/seeds/faults.h"

namespace plasmid::sim {
namespace {

using namespace std::chrono_literals;

class WaveRun {
 public:
  enum class Strike : std::uint8_t { kNone, kSilent, kNotice };

  struct Figures {
    Duration wait;
    std::uint64_t failed;
  };

  WaveRun(const Knobs& knobs, bool has_notice)
      : lab_(knobs, {.nodes = 660,
                     .cores = has_notice ? 0U : 660U,  // Only whole rounds flush a departure.
                     .store_bytes = 256 * kMiB,
                     .racks = kRacks,
                     .has_spares = true,
                     .bytes_per_second = 12 * kMiB,
                     .latency = 100us}),
        parts_(lab_.started_nodes()),
        tasks_(lab_.started_nodes() * 5 / 6) {
    for (NodeId node = 0; node < parts_.size(); ++node)
      parts_[node].is_victim = node == 0 || (has_notice ? dice_.one_in(10) : node % kRacks == 0);
  }

  Figures measure(Strike strike) {
    prepare();
    start_ = run_.now();
    const Lab::Usage before = lab_.usage();
    for (NodeId node = 0; node < tasks_; ++node) get(node, index_, of_index_, true);
    run_.after(kStrikeAfter, [=, this] { this->strike(strike); });
    lab_.await([this] { return step(); });
    const Duration wait = run_.now() - start_;
    fmt::print("the wait is {:.2f} s\n    {}\n", seconds(wait),
               (lab_.usage() - before).rates(wait));
    scatters_.print("scatters");
    gathers_.print("gathers");
    of_index_.print("gets of the index");
    read_later(strike == Strike::kNone ? 0s : strike == Strike::kSilent ? 14s : 35s);
    return {wait, scatters_.failed + gathers_.failed + of_index_.failed + later_.failed};
  }

 private:
  static constexpr RackId kRacks = 10;
  static constexpr std::size_t kCalls = 10;  // Of each producer.
  static constexpr std::size_t kInCall = 100;
  static constexpr std::size_t kInGather = 50;
  static constexpr Duration kStrikeAfter = 150ms;

  // The survivors' calls of one kind.
  struct Calls {
    void print(std::string_view name) {
      std::ranges::sort(took);
      const auto [longest, node, began] = took.back();
      fmt::print("{}: median {:.3f} s, slowest {:.3f} s on n{} from {:.3f}; {} objects failed\n",
                 name, seconds(std::get<0>(took[took.size() / 2])), seconds(longest), node,
                 seconds(began.time_since_epoch()), failed);
    }

    std::vector<std::tuple<Duration, NodeId, Time>> took;
    std::uint64_t failed = 0;
  };

  struct Part {
    bool is_victim = false;
    std::size_t calls = 0;
    std::optional<Time> scatters_since;
    Objects held;  // What a producer's call has saved, or the refs that a task has been sent.
    std::size_t open_gets = 0;
  };

  void prepare() {
    Client& driver = lab_.worker_on(0);
    driver.jobs().make(2, true, [this](JobRecord& job) { job_ = &job; });
    lab_.await([this] { return job_ != nullptr; });
    driver.save({{4 * kMiB, 0}}, {2, job_}, [this](Object& index) { index_.push_back(&index); });
    lab_.await([this] { return !index_.empty(); });
    lab_.wait(1s);
  }

  void strike(Strike strike) {
    if (strike == Strike::kNone) return;
    has_struck_ = true;
    Outage cut{.kind = Outage::Kind::kCut,
               .from = std::vector<bool>(lab_.nodes() + 1),
               .to = std::vector<bool>(lab_.nodes() + 1, true)};
    for (NodeId node = 0; node < parts_.size(); ++node) {
      if (!parts_[node].is_victim) continue;
      strike == Strike::kNotice ? faults_.terminate(node, 1s, Faults::kNeverReturns)
                                : faults_.pause(node, Faults::kNeverReturns);
      cut.from[node] = true;
      cut.to[node] = false;
    }
    if (strike == Strike::kSilent) {
      lab_.world.outages.begin(cut);
      std::swap(cut.from, cut.to);
      lab_.world.outages.begin(cut);
    }
    for (NodeId node = lab_.started_nodes(); node < lab_.nodes(); ++node) {
      if (node % kRacks != 0) lab_.machines[node] = std::make_unique<Machine>(lab_.world, node);
    }
  }

  // True once the survivors hold all that the survivors have scattered.
  bool step() {
    bool is_written = true;
    for (NodeId node = tasks_; node < parts_.size(); ++node) {
      const bool is_victim = parts_[node].is_victim;
      if (!(is_victim && has_struck_) && !produce(node) && !is_victim) is_written = false;
    }
    bool is_read = is_written;
    for (NodeId node = 0; node < tasks_; ++node) {
      Part& part = parts_[node];
      if (part.is_victim) continue;
      if (lab_.worker_on(node).is_idle() && part.held.size() >= (is_written ? 1 : kInGather))
        get(node, std::exchange(part.held, {}), gathers_);
      is_read = is_read && part.open_gets == 0 && part.held.empty();
    }
    return is_read;
  }

  bool produce(NodeId node) {
    Part& part = parts_[node];
    Client& worker = lab_.worker_on(node);
    if (!worker.is_idle()) return false;
    if (const auto since = std::exchange(part.scatters_since, {}); since && !part.is_victim) {
      scatters_.took.emplace_back(run_.now() - *since, node, *since);
      scatters_.failed += kInCall - part.held.size();
      for (Object* object : part.held) parts_[dice_.below(tasks_)].held.push_back(object);
    }
    std::ranges::copy(std::exchange(part.held, {}), std::back_inserter(saved_));
    if (part.calls == kCalls) return true;
    ++part.calls;
    std::vector<Client::NewObject> objects;
    while (objects.size() < kInCall)
      objects.push_back(
          {dice_.spread(256, 8 * kKiB), static_cast<NodeId>(dice_.below(parts_.size()))});
    part.scatters_since = run_.now();
    worker.save(objects, {2, job_}, [&part](Object& object) { part.held.push_back(&object); });
    return false;
  }

  void get(NodeId node, const Objects& objects, Calls& calls, bool is_beside = false) {
    Part& part = parts_[node];
    ++part.open_gets;
    Client& worker = is_beside ? lab_.machines[node]->add_client() : lab_.worker_on(node);
    worker.get_then(objects, [&, this, node, since = run_.now()](std::size_t failures) {
      --part.open_gets;
      if (part.is_victim) return;
      calls.took.emplace_back(run_.now() - since, node, since);
      calls.failed += failures;
    });
  }

  void read_later(Duration moment) {
    lab_.wait(std::max(start_ + moment - run_.now(), Duration()));
    for (std::size_t i = 0; i < saved_.size(); i += 2)
      parts_[dice_.below(tasks_)].held.push_back(saved_[i]);
    for (NodeId node = 0; node < tasks_; ++node) {
      if (!parts_[node].is_victim) get(node, parts_[node].held, later_);
    }
    lab_.await([this] {
      return std::ranges::all_of(parts_,
                                 [](const Part& of) { return of.is_victim || of.open_gets == 0; });
    });
    later_.print("later reads");
  }

  Lab lab_;
  Run& run_ = lab_.run;
  Dice dice_{run_.dice.below(~std::uint64_t{0})};
  Faults faults_{lab_.world, lab_.machines};
  std::vector<Part> parts_;
  const NodeId tasks_;  // The other nodes produce.
  JobRecord* job_ = nullptr;
  Objects index_;
  Objects saved_;
  Time start_;
  bool has_struck_ = false;
  Calls scatters_, gathers_, of_index_, later_;
};

bool measure_wave(const Knobs& knobs, WaveRun::Strike strike) {
  const bool has_notice = strike == WaveRun::Strike::kNotice;
  const WaveRun::Figures wave = WaveRun(knobs, has_notice).measure(strike);
  const WaveRun::Figures calm = WaveRun(knobs, has_notice).measure(WaveRun::Strike::kNone);
  fmt::print("the wave adds {:.2f} s\n", seconds(wave.wait - calm.wait));
  return conclude("at most 2 s, and no failed call",
                  wave.wait <= calm.wait + 2s && wave.failed + calm.failed == 0);
}

}  // namespace

bool silent_wave(const Knobs& knobs) { return measure_wave(knobs, WaveRun::Strike::kSilent); }

bool wave_with_notice(const Knobs& knobs) { return measure_wave(knobs, WaveRun::Strike::kNotice); }

}  // namespace plasmid::sim
