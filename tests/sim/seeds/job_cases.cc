// The hard cases of journal/jobs.md, and its counter-examples O1 to O14. The ordinary checks judge
// most of them. The roles fall to other nodes in each seed, and so do the places in the ranking.
#include <numeric>

#include "sim/engine/describe.h"
#include "sim/seeds/script.h"

namespace plasmid::sim {
namespace {

// A violation has left a case nothing to go on with.
struct Abandoned {};

class JobCases : Script {
 public:
  explicit JobCases(const Stage& stage) : Script(stage) {
    run_.advance(dice_.among({tick_, 3 * timeout_}));
  }

  // The putter is dead, and each side of a split has one holder, and so an heir that repairs.
  void two_heirs_at_once() {
    const Objects objects = put(make_job(2), dice_.between(1, 20));
    const NodeId second = other_holder(*objects[0]);
    if (second != putter_) faults_.kill(putter_, Faults::kNeverReturns);
    run_.advance(dice_.up_to(timeout_));
    split(home_, second, 3 * timeout_);
    run_.advance((3 * timeout_) + dice_.up_to(4 * timeout_));
    dice_.one_in(2) ? leave(any_node()) : silence(any_node(), dice_.up_to(2 * timeout_));
    read_later(objects);
  }

  void free_races_a_takeover() {
    Objects objects = put(make_job(dice_.between(2, 3)), dice_.between(2, 40));
    fail(putter_, dice_.among({2 * timeout_, kForGood}));
    if (dice_.one_in(2)) fail(home_, dice_.up_to(4 * timeout_));
    run_.advance(dice_.up_to(timeout_ * 5 / 4));
    free_half(objects);
    read_later(objects);
  }

  void writer_goes_with_unpublished_puts() {
    const std::array jobs{&make_job(1), &make_job(2), &make_job(dice_.between(1, 3))};
    for (JobRecord* job : jobs) put(*job, 3);
    const std::vector<bool> none(machines_.size() + 1);
    Outage cut{.kind = Outage::Kind::kCut, .from = none, .to = none, .has_detour = true};
    cut.from[putter_] = cut.to[run_.scenario.catalog()] = true;
    faults_.cut_any_way(std::move(cut), 2 * timeout_);
    for (JobRecord* job : jobs) put(*job, 5, putter_, dice_.among({putter_, home_}));
    for (const NodeId node : {putter_, home_}) {
      if (node == putter_ || dice_.one_in(2))
        fail(node, dice_.among({tick_, 3 * timeout_, kForGood}));
    }
    for (int i = 0; i < 12; ++i, run_.advance(dice_.up_to(timeout_ / 2))) {
      for (JobRecord* job : jobs) {
        if (takes_workers(reader_)) worker_on(reader_).jobs().list_refs(*job);
      }
    }
  }

  // The far side goes on putting and reading.
  void job_ends_across_a_partition() {
    JobRecord& job = make_job(dice_.between(1, 2), dice_.one_in(2));
    Objects objects = put(job, 5);
    split(creator_.node(), home_, dice_.up_to(6 * timeout_));
    run_.advance(dice_.up_to(timeout_));
    job.creator == nullptr ? creator_.jobs().end(job) : creator_.die();
    for (int i = 0; i < 6; ++i) {
      run_.advance(dice_.up_to(timeout_));
      start_put(job, dice_.one_in(2) ? home_ : any_node());
      read(home_, objects);
    }
    read_later(objects);
  }

  void job_is_made_across_a_partition() {
    for (NodeId node = 0; node < machines_.size(); ++node) {
      if (node != putter_) faults_.separate(node, putter_, 3 * timeout_);
    }
    const Time healed = run_.now() + (3 * timeout_);
    run_.advance(timeout_);
    JobRecord& job = make_job(1);
    run_.advance(healed - run_.now() + dice_.spread(run_.scenario.latency, tick_));
    worker_on(putter_).save({{size_, putter_}}, {.copies = 1, .job = &job}, [](Object&) {});
    run_.advance(timeout_);
    if (job.objects.empty()) run_.violate("job case", "a living job took no put after a heal");
  }

  void put_races_the_end() {
    JobRecord& job = make_job(dice_.between(1, 3));
    if (dice_.one_in(2)) put(job, 1);
    if (dice_.one_in(2)) silence(home_, dice_.up_to(2 * timeout_));
    const Duration spread = dice_.spread(run_.scenario.latency, timeout_);
    for (int i = 0; i < 12; ++i) {
      if (i == 6) creator_.jobs().end(job);
      start_put(job, dice_.one_in(2) ? putter_ : any_node());
      run_.advance(dice_.up_to(spread / 4));
    }
  }

  // Its directory is stale in every way: frees, a move and a lost holder.
  void node_returns_after_its_heir() {
    const Objects objects = put(make_job(dice_.between(1, 2)), dice_.between(2, 20));
    silence(putter_, 5 * timeout_);
    run_.advance(2 * timeout_);
    free_half(objects);
    leave(home_);
    run_.advance(dice_.up_to(4 * timeout_));
    if (dice_.one_in(2)) faults_.kill(other_holder(*objects[0]), dice_.up_to(timeout_));
    read_later(objects);
  }

  // O1 and O6 to O9. Drains chase the only copies around, often onto new lives. Each object is read
  // once, so no cached copy helps, and short cuts delay the answers.
  void copies_move_during_searches() {
    Objects objects = put(make_job(1), 24);
    if (dice_.one_in(2)) fail(putter_, dice_.among({2 * timeout_, kForGood}));
    if (dice_.one_in(2)) silence(spare_, kForGood);
    for (; !objects.empty() && run_.violation().empty(); objects.pop_back()) {
      const NodeId holder = first_holder(*objects.back());
      if (const NodeId other = any_node(); other != holder && dice_.one_in(3))
        faults_.separate(holder, other, dice_.up_to(timeout_ / 2));
      if (dice_.one_in(3)) leave(holder);
      run_.advance(dice_.spread(run_.scenario.latency, 2 * tick_));
      read(any_node(), {objects.back()});
      run_.advance(dice_.spread(run_.scenario.latency, timeout_));
    }
  }

  // A holder misses a free, and meanwhile all who recorded it leave in turn.
  void rolling_restart() {
    const Objects objects = put(make_job(dice_.between(1, 2)), 10);
    const bool misses = dice_.one_in(2);
    if (misses) silence(home_, kForGood);
    free_half(objects);
    await_answers();
    for (const NodeId node : shuffled_nodes()) {
      if (misses && node == home_) continue;
      leave(node);
      const auto is_back = [&] { return machines_[node] && !machines_[node]->is_leaving(); };
      if (!dice_.one_in(6)) run_.advance_until(is_back, 4 * timeout_);
    }
    read_later(objects);
  }

  // D2. A holder misses a free. All other nodes but one then leave at once, while that one
  // restarts. Through a mere pause or cut, its kernel would still get their records.
  void recorders_leave_together() {
    Objects objects = put(make_job(1), 4);
    silence(home_, 8 * timeout_);
    run_.advance(2 * timeout_);
    worker_on(reader_).free(objects);
    await_answers();
    faults_.kill(spare_, timeout_ / 4);
    for (NodeId node = 0; node < machines_.size(); ++node) {
      if (node != home_ && node != spare_) faults_.terminate(node, {}, 3 * timeout_);
    }
    run_.advance(10 * timeout_);
    require_none(objects, "drains have lost the free of");
  }

  // One holder is slow, so no commit can have begun when the put's node dies.
  // What a home has forwarded needs no commit, and goes only with its job.
  void put_dies_with_its_node() {
    JobRecord& job = either_job();
    silence(spare_, timeout_ / 3);
    const std::vector<Client::NewObject> wanted{{size_, home_}, {size_, putter_}, {size_, spare_}};
    worker_on(putter_).save(wanted, {.copies = copies_, .job = &job}, [](Object&) {});
    run_.advance(dice_.up_to(timeout_ / 4));
    const bool has_returned = std::ranges::any_of(job.objects, &Object::is_saved);
    faults_.kill(putter_, dice_.among({tick_, timeout_, kForGood}));
    run_.advance(timeout_ + tick_);
    if (job.id != kStandingJob) {
      worker_on(reader_).jobs().list_refs(job);
      run_.advance(2 * timeout_);
      worker_on(reader_).jobs().end(job);
      run_.advance(timeout_);
    }
    if (!has_returned) require_none(job.objects, "a put that died has left");
  }

  // The node drains, so it passes its only copy on. It dies before a commit can have arrived.
  void passed_on_put_dies_with_its_node() {
    JobRecord& job = make_job(1);
    Client& worker = worker_on(putter_);
    faults_.terminate(putter_, kForGood, kForGood);
    run_.advance(tick_);
    worker.save({{size_, putter_}}, {.copies = 1, .job = &job}, [](Object&) {});
    await_copy_elsewhere(job);
    faults_.kill(putter_, dice_.among({tick_, timeout_, kForGood}));
    run_.advance(timeout_ + tick_);
    require_none(job.objects, "a put that died has left");
  }

  // The cut may fall between the second copy and the home's commit.
  void home_is_cut_off_during_a_scatter() {
    JobRecord& job = either_job();
    worker_on(putter_).save({{size_, home_}}, {.copies = copies_, .job = &job}, [](Object&) {});
    run_.advance(dice_.up_to(40 * run_.scenario.latency));
    for (NodeId node = 0; node < machines_.size(); ++node) {
      if (node != home_) faults_.separate(node, home_, 3 * timeout_);
    }
    run_.advance(2 * timeout_);
    for (const Object* object : job.objects) {
      if (object->is_saved && !object->presences.at(node_at(object->ref.home)).is_visible())
        run_.violate("job case", "the home of {} lacks it", short_name(object->ref.id));
    }
  }

  // The directory believes a refusal at once, and replaces the home. The scatter must not fail.
  void home_refuses_during_a_scatter() {
    JobRecord& job = either_job();
    worker_on(putter_).save({{size_, home_}}, {.copies = copies_, .job = &job}, [](Object&) {});
    await_copy_elsewhere(job);
    run_.advance(dice_.up_to(20 * run_.scenario.latency));
    faults_.refuse(home_, dice_.up_to(timeout_ / 2));
    run_.advance(2 * timeout_);
    if (!job.objects.back()->is_saved) run_.violate("job case", "a short refusal failed a scatter");
  }

  // The put goes on without a holder that only its node cannot reach. That one's copy is read.
  void passed_over_copy_is_read() {
    copies_ = 2;
    JobRecord& job = either_job();
    worker_on(putter_).save({{size_, putter_}}, {.copies = 2, .job = &job}, [](Object&) {});
    const NodeId holder = await_copy_elsewhere(job);
    faults_.separate(holder, putter_, 3 * timeout_);
    run_.advance(2 * timeout_);
    if (!job.objects[0]->is_saved) return run_.violate("job case", "a put waited for one holder");
    read(holder, job.objects);
    run_.advance(tick_);
    faults_.kill(putter_, dice_.among({tick_, kForGood}));
    run_.advance(2 * timeout_);
  }

  // O2.
  void cache_leaves_as_the_last_copy() {
    const Objects objects = put(make_job(1), 3);
    cache_on(reader_, objects);
    for (const NodeId node : {putter_, home_}) faults_.kill(node, Faults::kNeverReturns);
    run_.advance(dice_.spread(run_.scenario.latency, timeout_));
    leave(reader_);
    run_.advance(4 * timeout_);
    require_copies(objects, "a drain took the last copy of");
  }

  // O3. Every node that the home can drain to has all but given the creator up.
  void drain_to_a_near_orphan() {
    const Objects objects = put(make_job(1, false), 3);
    const Duration away = run_.scenario.orphan_time + (3 * timeout_);
    for (NodeId node = 0; node < machines_.size(); ++node) {
      if (node != home_ && node != creator_.node()) faults_.separate(node, creator_.node(), away);
    }
    run_.advance(run_.scenario.orphan_time - dice_.up_to(timeout_));
    faults_.terminate(home_, {}, kForGood);
    run_.advance(3 * timeout_);
    require_copies(objects, "nothing crashed, and nobody has");
  }

  // O14.
  void creators_machine_vanishes() {
    JobRecord& job = make_job(2, false);
    const Objects objects = put(job, 3);
    faults_.kill(creator_.node(), Faults::kNeverReturns);
    run_.advance(run_.scenario.orphan_time / 2);
    if (dice_.one_in(2)) faults_.kill(home_, tick_);  // A repair must not restart the clock.
    run_.advance((run_.scenario.orphan_time / 2) - timeout_);
    require_copies(objects, "silence has ended");
    run_.advance(3 * timeout_);
    require_copies(objects, "there is room, and nobody has");
    demand_room();
    require_copies(objects, "a shortage of room has taken");
    JobNews::on_end_asked(job);
    worker_on(reader_).jobs().list();
    start_put(job, reader_);
  }

  // O4 and O5. The only primaries are lost, perhaps with their steward. A repair or a drain then
  // wants the room of the cached copies.
  void newcomers_want_the_last_copies_room() {
    const std::uint64_t store = run_.scenario.store_bytes;
    size_ = round_up(dice_.spread(store / 60, store / 12), kPage);
    const auto tenths = [&](std::uint64_t count) {
      return store * count / 10 / Layout(size_).footprint();
    };
    const Objects filler = put(make_job(1), tenths(7), creator_.node(), creator_.node());
    Objects singles = put(make_job(1), tenths(2));
    const bool drains = dice_.one_in(2);
    put(make_job(drains ? 1 : 2), tenths(4), spare_, drains ? spare_ : home_);
    cache_on(reader_, singles);
    cache_on(reader_, filler);
    workload_.release_views();
    run_.advance(timeout_);
    std::erase_if(singles,
                  [&](Object* object) { return !object->presences.at(reader_).is_visible(); });
    if (dice_.one_in(2)) fail(putter_, kForGood);
    faults_.kill(home_, kForGood);
    run_.advance(dice_.up_to(timeout_));
    if (drains) faults_.terminate(spare_, {}, kForGood);
    run_.advance(5 * timeout_);
    require_copies(singles, "a new primary has evicted the last copy of");
  }

  // O10.
  void maker_dies_at_once() {
    JobRecord& job = make_job(2);
    const NodeId node = creator_.node();
    dice_.one_in(2) ? faults_.kill(node, dice_.among({tick_, kForGood})) : leave(node);
    run_.advance(dice_.spread(run_.scenario.latency, 2 * timeout_));
    start_put(job, reader_);
  }

  // O11 and O12. The steward dies between a free and the report of a copy that is on its way.
  void free_overtakes_a_report() {
    const Objects objects = put(make_job(dice_.between(1, 2)), 4);
    const Duration latency = run_.scenario.latency;
    read(reader_, objects);
    run_.advance(dice_.up_to(12 * latency));
    worker_on(dice_.among({putter_, spare_})).free(objects);
    run_.advance(dice_.spread(latency, 16 * latency));
    faults_.kill(putter_, kForGood);
    for (int i = 0; i < 8; ++i) {
      run_.advance(dice_.up_to(timeout_ / 2));
      read(dice_.one_in(2) ? reader_ : any_node(), objects);
    }
  }

  // O13.
  void new_life_asks_one_that_missed_the_end() {
    JobRecord& job = make_job(1);
    put(job, 1);
    faults_.pause(putter_, 2 * timeout_);
    creator_.jobs().end(job);
    run_.advance((2 * timeout_) - tick_);
    faults_.kill(reader_, tick_);
    run_.advance(tick_ + dice_.up_to(8 * run_.scenario.latency));
    start_put(job, reader_);
  }

 private:
  NodeId any_node() { return static_cast<NodeId>(dice_.below(machines_.size())); }

  std::vector<NodeId> shuffled_nodes() {
    std::vector<NodeId> nodes(machines_.size());
    std::iota(nodes.begin(), nodes.end(), 0);
    for (std::size_t i = 1; i < nodes.size(); ++i) std::swap(nodes[i], nodes[dice_.below(i + 1)]);
    return nodes;
  }

  // Returns in the moment in which the call does.
  JobRecord& make_job(std::uint64_t copies, bool is_detached = true) {
    JobRecord& job = creator_.jobs().make(copies, is_detached, [](JobRecord&) {});
    const Time end = run_.now() + timeout_;
    while (job.made == nullptr && run_.now() < end && run_.violation().empty())
      run_.advance(run_.scenario.latency);
    if (job.made == nullptr) run_.violate("job case", "its job was not made");
    workload_.remember(job);
    return job;
  }

  // The steward makes and commits the copies of the standing job, and homes forward another's.
  JobRecord& either_job() {
    return dice_.one_in(2) ? world_.catalog.jobs().front() : make_job(copies_);
  }

  Objects put(JobRecord& job, std::size_t count) { return put(job, count, putter_, home_); }

  // Throws Abandoned if they are not saved.
  Objects put(JobRecord& job, std::size_t count, NodeId from, NodeId home) {
    Client& worker = worker_on(from);
    Objects objects = save(worker, std::vector(count, Client::NewObject{size_, home}),
                           {.copies = job.copies, .job = &job});
    if (objects.empty()) throw Abandoned{};
    worker.close();
    return objects;
  }

  // Returns before the putter can have heard that this node has the job's first object.
  NodeId await_copy_elsewhere(const JobRecord& job) {
    for (const Time end = run_.now() + timeout_; run_.now() < end && run_.violation().empty();) {
      run_.advance(run_.scenario.latency / 4);
      if (job.objects.empty()) continue;
      for (const auto& [node, holder] : job.objects[0]->presences) {
        if (holder.is_kept() && node != putter_) return node;
      }
    }
    run_.violate("job case", "a put has sent no copy");
    throw Abandoned{};
  }

  bool takes_workers(NodeId node) const {
    return machines_[node] && !machines_[node]->is_paused() && !machines_[node]->is_leaving();
  }

  void start_put(JobRecord& job, NodeId node) {
    if (!takes_workers(node)) return;
    worker_on(node).save({{size_, dice_.one_in(2) ? node : any_node()}},
                         {.copies = job.copies, .job = &job},
                         [&workload = workload_](Object& object) { workload.remember(object); });
  }

  void read(NodeId node, const Objects& objects) {
    if (takes_workers(node)) worker_on(node).get(objects);
  }

  void read_later(const Objects& objects) {
    for (int i = 0; i < 3; ++i) {
      run_.advance(dice_.up_to(3 * timeout_));
      read(any_node(), objects);
    }
  }

  void free_half(Objects objects) {
    objects.resize(objects.size() / 2);
    worker_on(reader_).free(objects);
  }

  void leave(NodeId node) { faults_.terminate(node, {}, dice_.spread(tick_ / 100, timeout_)); }

  static NodeId first_holder(const Object& object) {
    for (const auto& [node, holder] : object.presences) {
      if (holder.primary_until == kNever) return node;
    }
    return node_at(object.ref.home);
  }

  NodeId other_holder(const Object& object) const {
    for (const auto& [node, holder] : object.presences) {
      if (holder.primary_until == kNever && node != home_) return node;
    }
    return spare_;
  }

  void split(NodeId one, NodeId other, Duration length) {
    Outage outage{.kind = Outage::Kind::kCut};
    for (NodeId node = 0; node < machines_.size(); ++node)
      outage.from.push_back(node == one || (node != other && dice_.one_in(2)));
    outage.to = outage.from;
    outage.to.flip();
    faults_.cut_any_way(std::move(outage), length);
  }

  const std::vector<NodeId> roles_ = shuffled_nodes();
  const NodeId putter_ = roles_[0];  // The first steward.
  const NodeId home_ = roles_[1];
  const NodeId reader_ = roles_[2];
  const NodeId spare_ = roles_[3];
  Client& creator_ = worker_on(roles_[4]);
  std::uint64_t size_ = dice_.spread(1, run_.scenario.largest_object);
  std::uint64_t copies_ = dice_.between(2, 3);
};

}  // namespace

void play_job_case(const Stage& stage) {
  struct Case {
    std::string_view name;
    void (JobCases::*play)();
  };
#define CASE(name) \
  Case { #name, &JobCases::name }
  Run& run = stage.world.run;
  const bool has_orphans = run.scenario.orphan_time < 100 * run.scenario.timeout;
  if (has_orphans && run.dice.one_in(2)) return play_long_absence(stage);
  Case chosen = run.dice.among(
      {CASE(two_heirs_at_once), CASE(free_races_a_takeover), CASE(job_ends_across_a_partition),
       CASE(put_races_the_end), CASE(node_returns_after_its_heir),
       CASE(copies_move_during_searches), CASE(copies_move_during_searches), CASE(rolling_restart),
       CASE(cache_leaves_as_the_last_copy), CASE(maker_dies_at_once), CASE(free_overtakes_a_report),
       CASE(new_life_asks_one_that_missed_the_end), CASE(writer_goes_with_unpublished_puts)});
  if (has_orphans)
    chosen = run.dice.among({CASE(drain_to_a_near_orphan), CASE(creators_machine_vanishes)});
  else if (run.dice.one_in(3))
    chosen = run.dice.among({CASE(recorders_leave_together), CASE(put_dies_with_its_node),
                             CASE(passed_on_put_dies_with_its_node), CASE(passed_over_copy_is_read),
                             CASE(job_is_made_across_a_partition),
                             CASE(home_is_cut_off_during_a_scatter),
                             CASE(home_refuses_during_a_scatter)});
  if (!run.scenario.is_roomy()) chosen = CASE(newcomers_want_the_last_copies_room);
#undef CASE
  run.note("CASE {}", chosen.name);
  JobCases cases(stage);
  try {
    (cases.*chosen.play)();
  } catch (const Abandoned&) {
    run.note("CASE abandoned");
  }
}

}  // namespace plasmid::sim
