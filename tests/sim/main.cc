// Runs seeds, each job in a process of its own, so that a crash or a hang is reported with its
// seed.
#include <fmt/core.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <atomic>
#include <chrono>
#include <map>

#include "base/check.h"
#include "sim/engine/scenario.h"
#include "sim/experiments/experiments.h"
#include "sim/seeds/simulation.h"

namespace plasmid::sim {
namespace {

constexpr unsigned kMostJobs = 256;

struct Options {
  std::uint64_t first = 0;
  std::uint64_t seeds = 1;
  unsigned jobs = 1;
  std::uint64_t most_failures = 10;
  unsigned seconds_for_seed = 600;
  bool trace = false;
  bool replay = false;
};

// Shared by all the processes.
struct Tally {
  using Count = std::atomic<std::uint64_t>;

  Count taken, passed, failed, events, answers, errors, landed_bytes;
  std::array<Count, kMostJobs> running;
};

void report_failure(Tally& tally, std::uint64_t seed, std::string_view what) {
  ++tally.failed;
  fmt::print("seed {}: {}\n", seed, what);
  std::fflush(stdout);
}

void run_seed(const Options& options, Tally& tally, unsigned job, std::uint64_t seed) {
  tally.running[job] = seed;
  alarm(options.seconds_for_seed);
  Outcome outcome = simulate(seed, options.trace);
  if (options.replay && simulate(seed, false).trace_hash != outcome.trace_hash) {
    outcome.violation = "[replay] a second run went differently";
  }
  tally.events += outcome.events;
  tally.answers += outcome.answers;
  tally.errors += outcome.errors;
  tally.landed_bytes += outcome.landed_bytes;
  outcome.violation.empty() ? void(++tally.passed) : report_failure(tally, seed, outcome.violation);
}

// A range of ordinary seeds brings its share of the other kinds with it.
void run_seeds(const Options& options, Tally& tally, unsigned job) {
  while (tally.failed < options.most_failures) {
    const std::uint64_t index = tally.taken++;
    if (index >= options.seeds) return;
    const std::uint64_t seed = options.first + index;
    run_seed(options, tally, job, seed);
    if (options.seeds == 1 || seed >= kSeedsOfKind) continue;
    for (std::uint64_t kind = 1; kind < kKinds.size(); ++kind) {
      const std::uint64_t one_for = kKinds.at(kind).one_for;
      if (one_for == 0 || seed % one_for != 0) continue;
      run_seed(options, tally, job, (kind * kSeedsOfKind) + (seed / one_for));
    }
  }
}

void run_jobs(const Options& options, Tally& tally) {
  std::map<pid_t, unsigned> jobs;
  const auto start = [&](unsigned job) {
    const pid_t child = fork();
    check(child >= 0, "a job can be started");
    if (child > 0) return void(jobs[child] = job);
    run_seeds(options, tally, job);
    std::exit(0);
  };
  for (unsigned job = 0; job < options.jobs; ++job) start(job);
  while (!jobs.empty()) {
    int status = 0;
    const unsigned job = jobs.extract(wait(&status)).mapped();
    if (status == 0) continue;
    const bool hung = WIFSIGNALED(status) && WTERMSIG(status) == SIGALRM;
    report_failure(tally, tally.running[job], hung ? "[livelock] a step never ended" : "[crash]");
    start(job);
  }
}

int run(const Options& options) {
  void* shared =
      mmap(nullptr, sizeof(Tally), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  check(shared != MAP_FAILED, "there is memory for the tally");
  Tally& tally = *new (shared) Tally{};
  const auto began = std::chrono::steady_clock::now();
  run_jobs(options, tally);
  const std::chrono::duration<double> took = std::chrono::steady_clock::now() - began;
  fmt::print(
      "{} seeds passed and {} failed in {:.1f} s: {} events, {} answers of which {} errors, {} MB "
      "moved\n",
      tally.passed.load(), tally.failed.load(), took.count(), tally.events.load(),
      tally.answers.load(), tally.errors.load(), tally.landed_bytes / 1'000'000);
  if (tally.failed > 0 && !options.trace) fmt::print("To see why: simulate --seed N --trace\n");
  return tally.failed == 0 ? 0 : 1;
}

}  // namespace
}  // namespace plasmid::sim

int main(int argc, char** argv) {
  plasmid::sim::Options options;
  CLI::App app("Runs Plasmid's nodes on a simulated network, and checks docs/guarantees.md.");
  app.add_option("--seed", options.first, "The first seed");
  std::map<std::string, std::uint64_t> starts;
  for (const auto& [name, one_for] : plasmid::sim::kKinds) {
    starts.emplace(name, starts.size() * plasmid::sim::kSeedsOfKind);
  }
  std::string kind = "ordinary";
  app.add_option("--kind", kind, "Count --seed from the first of this kind")
      ->check(CLI::IsMember(starts));
  app.add_option("--seeds", options.seeds, "How many to run. Ordinary ones bring others with them");
  app.add_option("--jobs", options.jobs, "How many at once")
      ->check(CLI::Range(1U, plasmid::sim::kMostJobs));
  app.add_option("--most-failures", options.most_failures, "Stop after this many");
  app.add_option("--seconds-for-seed", options.seconds_for_seed, "A seed that takes longer hangs");
  // These two explain a failure, and show that a seed is deterministic (no gain was measured). Off
  // because one prints every event and the other repeats the work. Turn on --trace for a seed that
  // fails, and --replay after a change to the simulator. See journal/simulator.md.
  app.add_flag("--trace", options.trace, "Print every message and fault");
  app.add_flag("--replay", options.replay, "Run each seed twice, and require the same trace");

  std::string experiment;
  plasmid::sim::Knobs knobs;
  CLI::Option* named = app.add_option("--experiment", experiment, "Measure this, and run no seeds")
                           ->check(CLI::IsMember(plasmid::sim::kExperiments));
  app.add_option("--nodes", knobs.nodes)->needs(named)->check(CLI::Range(3, 60'000));
  app.add_option("--cores", knobs.cores, "Shared by all")->needs(named)->check(CLI::PositiveNumber);
  app.add_option("--slowdown", knobs.slowdown, "Of each core")
      ->needs(named)
      ->check(CLI::PositiveNumber);
  app.add_option("--timeout", knobs.timeout_seconds, "The nodes', in seconds")
      ->needs(named)
      ->check(CLI::Range(0.1, 3600.0));
  CLI11_PARSE(app, argc, argv);
  options.first += starts.at(kind);
  if (experiment.empty()) return plasmid::sim::run(options);
  knobs.seed = options.first;
  knobs.prints_trace = options.trace;
  return plasmid::sim::kExperiments.at(experiment)(knobs) ? 0 : 1;
}
