#include "sim/seeds/simulation.h"

#include <algorithm>
#include <numeric>

#include "sim/checks/fairness.h"
#include "sim/checks/leftovers.h"
#include "sim/checks/proofs.h"
#include "sim/seeds/dataset_workload.h"
#include "sim/seeds/faults.h"
#include "sim/seeds/script.h"
#include "sim/seeds/upheavals.h"
#include "sim/seeds/workload.h"

namespace plasmid::sim {
namespace {

using std::chrono::microseconds;

class Simulation {
 public:
  Simulation(std::uint64_t seed, bool prints_trace) : world_(seed, prints_trace) {
    for (NodeId node = 0; node < scenario_.nodes; ++node) {
      machines_.push_back(std::make_unique<Machine>(world_, node));
    }
    workload_.on_involved = [this](NodeId node) { faults_.aim_at(node); };
    if (scenario_.has_datasets()) datasets_.emplace(world_, machines_, workload_);
  }

  Outcome play() {
    run_.note("{}", scenario_.to_string());
    if (scenario_.has_finite_cores()) watch_for_lag();
    if (!scenario_.joins &&
        !run_.advance_until([this] { return world_.views.have_all_met(); }, patience()))
      run_.violate("view joins", "the nodes do not all join");
    if (scenario_.kind == Kind::kDatasetSpills) datasets_->overfill();
    play_script();
    if (!run_.violation().empty()) return outcome();
    scenario_.shape == Scenario::Shape::kBacklog ? check_fairness(world_, machines_) : storm();
    run_.note("PHASE the lasting faults persist");
    for (std::uint64_t i = 0; i < scenario_.calls / 8; ++i) make_call();
    await_answers("2b progress under faults");
    await_repairs("6b repair under faults");
    if (!run_.violation().empty()) return outcome();
    run_.note("PHASE healed");
    heal();
    run_.advance(run_.dice.spread(microseconds(1), 2 * scenario_.timeout));
    workload_.read_back();
    await_answers("2c progress after healing");
    await_repairs("6b repair", [this] { return workload_.end_drains(); });
    await_jobs_at_rest();
    if (datasets_ && run_.violation().empty()) datasets_->wind_down(patience());
    run_.note("PHASE clean-up");
    remove_displaced_lives();
    await_nothing_left();
    Upheavals(world_, machines_, faults_).await_agreement("view converges", scenario_.timeout);
    return outcome();
  }

 private:
  Outcome outcome() const {
    const auto& landed = world_.wiretap.landed_bytes();
    return {run_.violation(),      run_.trace_hash(),
            run_.events(),         world_.calls.answers(),
            world_.calls.errors(), std::reduce(landed.begin(), landed.end())};
  }

  void play_script() {
    const Stage stage{world_, machines_, faults_, workload_};
    if (scenario_.shape == Scenario::Shape::kAmbush) lay_ambush(stage);
    if (scenario_.kind == Kind::kLongCall || scenario_.kind == Kind::kMixedGather)
      make_long_call(stage);
    if (scenario_.kind == Kind::kRivalPuts || scenario_.kind == Kind::kRivalScatters)
      race_for_room(stage);
    if (scenario_.kind == Kind::kLastCopies) endanger_last_copies(stage);
    if (scenario_.kind == Kind::kMembers) shake_membership(stage);
    if (scenario_.kind == Kind::kOverload) overload(stage);
    if (scenario_.is_of_jobs() && scenario_.joins)
      Upheavals(world_, machines_, faults_).await_agreement("view joins", 3 * scenario_.timeout);
    if (scenario_.kind == Kind::kJobCases) play_job_case(stage);
    if (scenario_.kind == Kind::kJobAmbush) lay_job_ambush(stage);
    if (scenario_.kind == Kind::kOldCatalog) play_old_catalog(stage);
  }

  // Also restarts the nodes that are still leaving.
  void heal() {
    faults_.heal();
    const auto is_leaving = [](const auto& machine) { return machine && machine->is_leaving(); };
    if (std::ranges::none_of(machines_, is_leaving)) return;
    run_.advance(scenario_.grace() + scenario_.tick());
    if (std::ranges::any_of(machines_, is_leaving))
      run_.violate("sigterm", "a node outstays its deadline");
    faults_.heal();
  }

  void await_jobs_at_rest() {
    if (std::ranges::all_of(world_.catalog.jobs(), &Objects::empty, &JobRecord::objects)) return;
    const JobChecks& jobs = world_.jobs;
    run_.advance((3 * scenario_.timeout) + scenario_.tick());
    if (!run_.advance_until([&] { return jobs.unfreed().empty(); }, patience()))
      run_.violate("I2 free lasts", "{}", jobs.unfreed());
    if (!run_.advance_until([&] { return (jobs.unrepaired() + jobs.surplus()).empty(); },
                            patience()))
      run_.violate("I4 at rest", "{}", jobs.unrepaired() + jobs.surplus());
    world_.durability.check_homes();
    workload_.list_all();
    await_answers("listing");
  }

  // A node that does not get to run cannot be on time. That excuses no false error.
  void watch_for_lag() {
    for (const auto& machine : machines_) {
      const bool lags = machine && machine->lag() > scenario_.tick() / 2;
      if (lags) world_.outages.note_backlog(machine->id());
    }
    run_.after(scenario_.tick() / 4, [this] { watch_for_lag(); });
  }

  void make_call() {
    datasets_ && !run_.dice.one_in(4) ? datasets_->make_call() : workload_.make_call();
  }

  // Calls come in bursts, and faults follow closely on calls, when there is most to break.
  void storm() {
    Dice& dice = run_.dice;
    workload_.begin();
    std::vector<Time> times{run_.now()};
    for (std::uint64_t i = 0; i < scenario_.calls; ++i) {
      times.push_back(dice.one_in(2)
                          ? run_.now() + dice.up_to(scenario_.storm)
                          : times.back() + dice.spread(microseconds(1), scenario_.tick()));
      run_.at(times.back(), [this] { make_call(); });
    }
    for (std::uint64_t i = 0; i < scenario_.faults; ++i) {
      const Time call = dice.one_in(4) ? times.front() : dice.any_of(times);
      times.push_back(call + dice.spread(microseconds(10), 2 * scenario_.tick()));
      run_.at(times.back(), [this] { faults_.strike(); });
      run_.at(times.back() + Durability::time_to_learn(scenario_) + microseconds(1),
              [this] { workload_.locate_replicated(); });
    }
    run_.advance(*std::ranges::max_element(times) + scenario_.tick() - run_.now());
  }

  // Time for all the traffic to pass the slowest link, and for claims on a full store to expire one
  // after another.
  Duration patience() const {
    const Duration slowest = std::chrono::seconds(scenario_.traffic_bytes / (50 * kKiB));
    return 10 * scenario_.timeout + 20 * scenario_.full_timeout + slowest;
  }

  void await_answers(std::string_view rule) {
    run_.advance(scenario_.tick());
    if (run_.dice.one_in(2)) workload_.release_views();
    if (run_.advance_until([this] { return unanswered().empty(); }, patience())) return;
    run_.violate(rule, "{} hangs", unanswered());
  }

  std::string unanswered() const {
    const Call* call = world_.calls.unanswered();
    if (call != nullptr) return call->name;
    for (const auto& machine : machines_) {
      if (!machine || machine->is_paused()) continue;
      for (const auto& client : machine->clients()) {
        if (client->is_usable() && client->jobs().is_waiting())
          return fmt::format("a call about a job on n{}", machine->id());
      }
    }
    return world_.datasets.unanswered();
  }

  void await_repairs(
      std::string_view rule, const std::function<bool()>& is_busy = [] { return false; }) {
    world_.durability.check_homes();
    const auto unrepaired = [&] {
      return world_.durability.unrepaired() + world_.jobs.unrepaired();
    };
    const auto is_repaired = [&] { return !is_busy() && unrepaired().empty(); };
    if (!run_.advance_until(is_repaired, patience())) {
      return run_.violate(rule, "{}", unrepaired());
    }
    for (const Object& object : world_.catalog.objects()) world_.spread.judge(object);
  }

  std::string leftovers() {
    for (const auto& machine : machines_) {
      const std::string left = machine ? leftovers_in(machine->core()) : "";
      if (!left.empty()) return fmt::format("n{} still has{}", machine->id(), left);
    }
    return {};
  }

  // Twice, since calls that were still going may bring more views and objects.
  // Nothing else ends what their workers owned.
  void remove_displaced_lives() {
    for (const auto& machine : machines_) {
      if (!machine || !world_.views.has_lost_proof(machine->id())) continue;
      run_.advance_until([&] { return machine->core().membership().has_joined(); }, patience());
      machine->remove_member(machine->id(), /*only_displaced=*/true);
      machine->wake();
    }
  }

  void await_nothing_left() {
    judge_drops_of_open_puts(world_);
    for (int pass = 0; pass < 2 && run_.violation().empty(); ++pass) {
      workload_.release_views();
      workload_.clean_up();
      run_.advance(2 * scenario_.timeout);
    }
    workload_.release_views();
    // News of an owner's end can be lost with a connection, which only a keepalive then reveals.
    const Duration limit = (scenario_.faults == 0 ? 1 : 8) * scenario_.timeout;
    if (run_.advance_until([this] { return leftovers().empty(); }, limit)) return;
    run_.violate("4c back to zero", "{}", leftovers());
  }

  World world_;
  Run& run_ = world_.run;
  const Scenario& scenario_ = run_.scenario;
  Machines machines_;
  Workload workload_{world_, machines_};
  Faults faults_{world_, machines_};
  std::optional<DatasetWorkload> datasets_;
};

}  // namespace

Outcome simulate(std::uint64_t seed, bool prints_trace) {
  return Simulation(seed, prints_trace).play();
}

}  // namespace plasmid::sim
