// Long absences: of a job's creator, of holders that miss its end, and of all who could expose an
// old copy of the catalog.
#include "catalog/machine.h"
#include "sim/engine/describe.h"
#include "sim/seeds/script.h"

namespace plasmid::sim {
namespace {

class Absences : Script {
 public:
  explicit Absences(const Stage& stage) : Script(stage) { run_.advance(3 * timeout_); }

  // The holder may miss the use, and the user's node may be gone when room is short.
  void job_is_used_without_its_creator() {
    JobRecord& job = make_job(false);
    const Objects objects = put(job);
    faults_.kill(creator_, Faults::kNeverReturns);
    run_.advance(dice_.up_to(3 * orphan_time_));
    const bool misses = dice_.one_in(3);
    if (misses) silence(home_, 4 * timeout_);
    run_.advance(2 * timeout_);
    Client& user = worker_on(user_);
    if (misses || dice_.one_in(2)) {
      save(user, {{1, user_}}, {.copies = 1, .job = &job});
    } else {
      user.get(objects);
    }
    run_.advance(timeout_);
    user.close();
    if (dice_.one_in(2)) restart(user_);
    run_.advance(3 * timeout_);
    demand_room();
    require(objects, true, "a job in use has lost");
    workload_.release_views();
    run_.advance(2 * orphan_time_);
    demand_room();
    require(objects, true, "a job that nobody uses has lost");
    JobNews::on_end_asked(job);
  }

  // Meanwhile the founder goes, and every node that heard may restart.
  void holders_miss_an_end_and_frees() {
    JobRecord& ended = make_job(true);
    Objects gone = put(ended);
    JobRecord& living = dice_.one_in(2) ? make_job(true) : world_.catalog.jobs().front();
    const Objects freed = put(living);
    const Objects kept = put(living);
    const bool is_a_rack = dice_.one_in(3);
    const Time back = run_.now() + (8 * orphan_time_);
    const bool is_paused = !is_a_rack && dice_.one_in(2);
    is_paused ? faults_.pause(home_, back - run_.now())
              : cut_off_with(is_a_rack ? spare_ : home_, back - run_.now());
    run_.advance(3 * timeout_);
    worker_on(user_).jobs().end(ended);
    worker_on(user_).free(freed);
    run_.advance(2 * timeout_);
    restart(putter_);
    run_.advance(dice_.up_to(3 * orphan_time_));
    for (NodeId node = 0, last = dice_.one_in(2) ? run_.scenario.nodes : 0; node < last; ++node) {
      if (node != home_ && !(is_a_rack && node == spare_)) restart(node);
    }
    gone.insert(gone.end(), freed.begin(), freed.end());
    for (Object* object : gone) object->must_not_be_read = true;
    run_.advance(back - run_.now());
    Client& reader =
        worker_on(is_paused && dice_.one_in(2) ? home_ : dice_.among({user_, creator_}));
    for (int i = 0; i < 20; ++i) {
      Object& object = *dice_.any_of(gone);
      dice_.one_in(2) ? reader.get({&object}) : reader.get_range(object);
      run_.advance(dice_.spread(run_.scenario.latency, tick_));
    }
    run_.advance(4 * timeout_);
    require(gone, false, "a long absence has brought back");
    require(kept, true, "a long absence has cost");
    worker_on(user_).get(gone);
    worker_on(user_).get(kept);
    worker_on(dice_.among({user_, home_})).jobs().list();
  }

  // The later puts go into the same opening of the share, into a further one, or into a new share.
  void old_catalog_is_believed() {
    JobRecord& job = make_job(true);
    const Objects earlier = put(job);
    run_.advance(dice_.among({tick_, 2 * timeout_, 2 * timeout_}));
    const catalog::Rows backup = world_.catalog_host.disk;
    if (dice_.one_in(4)) restart(putter_);
    const Objects later = put(job);
    const catalog::Rows latest = world_.catalog_host.disk;
    Outage& distrust = world_.outages.begin({Outage::Kind::kStopped, run_.scenario.catalog()});
    if (dice_.one_in(2)) silence(home_, dice_.up_to(4 * timeout_));
    faults_.kill(putter_, Faults::kNeverReturns);
    faults_.restore_catalog(backup, tick_);
    run_.advance(dice_.up_to(2 * timeout_));
    worker_on(user_).free(earlier);
    run_.advance(8 * timeout_);
    worker_on(dice_.among({user_, spare_})).get(later);
    run_.advance(2 * timeout_);
    require(later, true, "an old catalog has cost");
    // The operator goes back to the latest copy, unless others have come to depend on the old one.
    const catalog::Machine& old = *world_.catalog_host.machine();
    if (old.history().is_outdated) {
      faults_.restore_catalog(latest, tick_);
    } else if (old.disputer()) {
      for (NodeId node = 0; node < machines_.size(); ++node) {
        if (machines_[node]) faults_.kill(node, tick_);
      }
    }
    run_.advance(3 * timeout_);
    world_.outages.end(distrust);
    if (machines_[user_]) worker_on(user_).jobs().end(job);  // A violation stops the clock.
    run_.advance(2 * timeout_);
  }

 private:
  JobRecord& make_job(bool is_detached) {
    JobRecord& job = worker_on(creator_).jobs().make(1, is_detached, [](JobRecord&) {});
    run_.advance(timeout_);
    workload_.remember(job);
    return job;
  }

  Objects put(JobRecord& job) {
    Client& worker = worker_on(putter_);
    const Client::NewObject wanted{dice_.spread(1, run_.scenario.largest_object), home_};
    Objects objects = save(worker, std::vector(3, wanted), {.copies = 1, .job = &job});
    worker.close();
    return objects;
  }

  void cut_off_with(NodeId fellow, Duration length) {
    Outage outage{.kind = Outage::Kind::kCut};
    for (NodeId node = 0; node < machines_.size(); ++node)
      outage.from.push_back(node == home_ || node == fellow);
    outage.to = outage.from;
    outage.to.flip();
    faults_.cut_any_way(std::move(outage), length);
  }

  void restart(NodeId node) {
    dice_.one_in(2) ? faults_.kill(node, tick_) : faults_.terminate(node, {}, tick_);
    run_.advance(2 * timeout_);
  }

  void require(const Objects& objects, bool have_copies, std::string_view complaint) {
    for (const Object* object : objects) {
      if ((object->count_holders(std::mem_fn(&Presence::is_visible)) > 0) != have_copies)
        run_.violate("absence", "{} {}", complaint, short_name(object->ref.id));
    }
  }

  NodeId role(NodeId index) const { return (first_role_ + index) % run_.scenario.nodes; }

  const Duration orphan_time_ = run_.scenario.orphan_time;
  const NodeId first_role_ = static_cast<NodeId>(dice_.below(run_.scenario.nodes));
  const NodeId creator_ = role(0);
  const NodeId putter_ = role(1);
  const NodeId home_ = role(2);
  const NodeId user_ = role(3);
  const NodeId spare_ = role(4);
};

}  // namespace

void play_long_absence(const Stage& stage) {
  Absences absences(stage);
  stage.world.run.dice.one_in(2) ? absences.job_is_used_without_its_creator()
                                 : absences.holders_miss_an_end_and_frees();
}

void play_old_catalog(const Stage& stage) { Absences(stage).old_catalog_is_believed(); }

}  // namespace plasmid::sim
