// Coincidences around a change of a job's steward or recorders.
#include <numeric>

#include "sim/engine/describe.h"
#include "sim/seeds/script.h"

namespace plasmid::sim {
namespace {

class JobAmbushes : Script {
 public:
  explicit JobAmbushes(const Stage& stage) : Script(stage) { run_.advance(3 * timeout_); }

  // A holder misses a free. Those who recorded it are then drained together, and stopped.
  void only_the_recorders_leave() {
    const std::vector<NodeId> recorders = ranking();
    const NodeId home = other_than(recorders);
    const Objects objects = put(1, {home});
    silence(home, 8 * timeout_);
    run_.advance(2 * timeout_);
    worker_on(founder_).free(objects);
    await_answers();
    for (const NodeId node : recorders) worker_on(node).drain(kTicksPerTimeout);
    run_.advance(timeout_);
    for (const NodeId node : recorders) faults_.kill(node, timeout_);
    run_.advance(10 * timeout_);
    for (const Object* object : objects) {
      if (object->count_holders(std::mem_fn(&Presence::is_visible)) == 0) continue;
      run_.violate("job case", "drains have lost the free of {}", short_name(object->ref.id));
    }
  }

  // A reader lists the job while the heir has yet to hear from one of the holders.
  void heir_misses_a_holder() {
    const std::vector<NodeId> nodes = ranking();
    put(1, {nodes[1], nodes[2]});
    faults_.separate(nodes[1], nodes[2], timeout_ / 3);
    faults_.terminate(founder_, {}, kForGood);
    for (int i = 0; i < 6; ++i) {
      run_.advance(tick_);
      worker_on(nodes[3]).jobs().list_refs(*job_);
    }
    run_.advance(2 * timeout_);
  }

  // An operator at the heir removes the dead steward, so the heir's roll call can overtake that
  // news. Nothing else is wrong, and the repair must not wait until the call is repeated.
  void heir_is_ahead_of_a_holder() {
    const NodeId heir = ranking()[1];
    std::vector<NodeId> homes(machines_.size());
    std::iota(homes.begin(), homes.end(), 0);
    Objects objects = put(2, homes);
    std::erase_if(objects,
                  [this](Object* object) { return object->presences.at(founder_).is_kept(); });
    cache_on(heir, objects);  // So that it need not dial the holders.
    run_.advance(timeout_ / 4);
    faults_.kill(founder_, kForGood);
    faults_.remove(founder_, heir);
    if (run_.advance_until([this] { return world_.jobs.unrepaired().empty(); }, timeout_ * 3 / 4))
      return;
    run_.violate("job case", "an heir is slow to repair: {}", world_.jobs.unrepaired());
  }

  // The steward's call has missed the last copy, whose holder it cannot reach. It then sleeps
  // through that holder's drain and restart, and wakes out of reach of the new holder.
  void steward_sleeps_through_a_restart() {
    const std::vector<NodeId> nodes = ranking();
    const NodeId holder = nodes[3];
    const Objects objects = put(1, {nodes[2]});
    faults_.separate(founder_, holder, kForGood);
    cache_on(holder, objects);
    faults_.kill(nodes[2], kForGood);
    run_.advance(timeout_);
    worker_on(founder_).get(objects);
    run_.advance(timeout_ / 2);
    faults_.pause(founder_, 5 * timeout_);
    run_.advance(2 * timeout_);
    faults_.terminate(holder, {}, tick_);
    run_.advance((3 * timeout_) - tick_);
    for (const Object* object : objects) {
      for (const auto& [node, presence] : object->presences) {
        if (presence.is_visible()) faults_.separate(founder_, node, 2 * timeout_);
      }
    }
    run_.advance(tick_ + dice_.up_to(timeout_ / 2));
    worker_on(other_than(nodes)).get(objects);
    run_.advance(2 * timeout_);
  }

  // The call names a node that has just failed, which is also the partner of others.
  void scatter_meets_a_silent_node() {
    const std::vector<NodeId> nodes = ranking();
    put(2, nodes);
    fail(nodes[1], 3 * timeout_);
    std::vector<Client::NewObject> wanted;
    for (const NodeId home : nodes) wanted.push_back({dice_.spread(1, 16 * kKiB), home});
    const auto saved = std::make_shared<std::size_t>();
    worker_on(founder_).save(wanted, {.copies = 2, .job = job_}, [saved](Object&) { ++*saved; });
    if (run_.advance_until([&] { return *saved == wanted.size(); }, timeout_ * 4 / 5)) return;
    run_.violate("job case", "a scatter waits for a verdict on n{}", nodes[1]);
  }

  // No member is down within 12 ticks. One that only hears nothing may void a suspicion by chance.
  void holder_is_replaced_while_it_is_suspect() { is_replaced_while_suspect(ranking()[1]); }
  void founder_is_replaced_while_it_is_suspect() { is_replaced_while_suspect(founder_); }

  // Views have the only holder back at different times, and a directory later still.
  void only_holder_returns() {
    const std::vector<NodeId> nodes = ranking();
    const NodeId home = dice_.one_in(2) ? founder_ : nodes[2];
    const Objects objects = put(1, {home});
    if (objects.empty()) return;
    silence(home, 3 * timeout_);
    const Time back = run_.now() + (3 * timeout_);
    run_.advance(timeout_);
    worker_on(nodes[1]).get(objects);
    run_.advance(back - run_.now() - tick_);
    const std::array askers{&worker_on(nodes[1]), &worker_on(nodes[3])};
    while (run_.now() < back + (timeout_ / 2) && run_.violation().empty()) {
      for (Client* asker : askers) asker->locate(objects);
      run_.advance(dice_.spread(run_.scenario.latency, tick_));
    }
    await_answers();
  }

 private:
  void is_replaced_while_suspect(NodeId home) {
    const Objects objects = put(2, {home});
    run_.advance(dice_.up_to(timeout_));
    faults_.pause(home, 3 * timeout_);
    const auto stays = [&](const Presence& at) { return at.node != home && at.is_kept(); };
    if (objects.empty() ||
        run_.advance_until([&] { return objects[0]->count_holders(stays) == 2; }, 11 * tick_))
      return;
    run_.violate("job case", "a repair waits until n{} is down", home);
  }

  Shares& shares_on(NodeId node) { return machines_[node]->core().transfer().roster().shares(); }

  // The founder, its heir, and the other two recorders.
  std::vector<NodeId> ranking() {
    Peers& peers = machines_[founder_]->core().transfer().peers();
    std::vector<NodeId> nodes;
    for (const PeerId peer : shares_on(founder_).ranking_of(address_of(founder_)))
      nodes.push_back(node_at(peers.address(peer)));
    return nodes;
  }

  static NodeId other_than(const std::vector<NodeId>& nodes) {
    NodeId other = 0;
    while (std::ranges::count(nodes, other) > 0) ++other;
    return other;
  }

  // One object for each home, in a new job.
  Objects put(std::uint64_t copies, const std::vector<NodeId>& homes) {
    Client& worker = worker_on(founder_);
    job_ = &worker.jobs().make(copies, true, [](JobRecord&) {});
    run_.advance(timeout_);
    workload_.remember(*job_);
    std::vector<Client::NewObject> wanted;
    for (const NodeId home : homes) wanted.push_back({dice_.spread(1, 16 * kKiB), home});
    Objects objects = save(worker, wanted, {.copies = copies, .job = job_});
    worker.close();
    return objects;
  }

  const NodeId founder_ = static_cast<NodeId>(dice_.below(machines_.size()));
  JobRecord* job_ = nullptr;
};

}  // namespace

void lay_job_ambush(const Stage& stage) {
  JobAmbushes ambushes(stage);
  const auto ambush = stage.world.run.dice.among(
      {&JobAmbushes::only_the_recorders_leave, &JobAmbushes::heir_misses_a_holder,
       &JobAmbushes::heir_is_ahead_of_a_holder, &JobAmbushes::steward_sleeps_through_a_restart,
       &JobAmbushes::scatter_meets_a_silent_node, &JobAmbushes::only_holder_returns,
       &JobAmbushes::holder_is_replaced_while_it_is_suspect,
       &JobAmbushes::founder_is_replaced_while_it_is_suspect});
  (ambushes.*ambush)();
}

}  // namespace plasmid::sim
