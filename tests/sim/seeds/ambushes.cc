#include <algorithm>
#include <set>

#include "base/timeouts.h"
#include "sim/seeds/script.h"

namespace plasmid::sim {
namespace {

constexpr NodeId kOwner = 0;
constexpr NodeId kHome = 1;
constexpr NodeId kSecond = 2;  // It follows the home, so that is where a second copy goes.
constexpr NodeId kReader = 3;

class Ambushes : Script {
 public:
  using Script::Script;

  // The home fails, and the holder that a reader turns to is away for under half a timeout.
  void second_holder_stumbles() {
    const std::uint64_t copies = dice_.between(1, 2);
    const Objects objects = save(2, any_size(), copies);
    cache_on(kSecond, objects);
    fail(kHome, kForGood);
    run_.advance(dice_.up_to(tick_));
    worker_on(kReader).get(objects);
    run_.advance(dice_.up_to(timeout_ / 3));
    silence(kSecond, timeout_ / 2 - dice_.up_to(timeout_ / 10) - Duration(1));
    run_.advance(timeout_);
  }

  // The owner loses touch with the home for a while, or the home is drained. Then the home needs
  // room, and the only other copy, which was cache, turns out to be bad or out of reach.
  void cache_is_no_stand_in() {
    const Objects objects = save(1, any_size(), 1);
    save(1, 1, 2);  // So that the owner keeps an eye on the home.
    cache_on(kSecond, objects);
    const bool is_damaged = dice_.one_in(2);
    for (Object* object : is_damaged ? objects : Objects()) {
      faults_.damage(object->presences.at(kSecond));
    }
    const Duration away = timeout_ + dice_.up_to(timeout_);
    dice_.one_in(4) ? worker_on(kHome).drain(kTicksPerTimeout)
                    : silence(dice_.among({kOwner, kHome}), away);
    run_.advance(away + timeout_ + dice_.up_to(timeout_));
    crowd(kHome);
    if (!is_damaged) fail(kSecond, kForGood);
    worker_on(kReader).get(objects);
  }

  // Objects are freed while their new primaries wait in line, and the home is slow to hear of it.
  void free_overtakes_a_repair() {
    const bool drains = dice_.one_in(2);
    Objects objects = save(dice_.between(50, 200), 100, drains ? 1 : 2);
    faults_.pause(drains ? kSecond : kReader, dice_.up_to(timeout_ / 3));
    drains ? worker_on(kHome).drain(0) : faults_.kill(kSecond, kForGood);
    run_.advance(dice_.up_to(timeout_ / 5));
    faults_.separate(kOwner, kHome, dice_.up_to(timeout_));
    std::erase_if(objects, [this](Object* /*object*/) { return dice_.one_in(2); });
    if (!objects.empty()) worker_on(kOwner).free(objects);
    run_.advance(timeout_);
  }

  // A reader is told of a second holder, which obeys a free before it is asked. The owner's silence
  // then leaves nobody else to say so.
  void free_overtakes_a_search() {
    const Objects objects = save(2, any_size(), 2);
    fail(kHome, kForGood);
    worker_on(kReader).get(objects);
    run_.advance(dice_.up_to(timeout_ / 4));
    faults_.separate(kReader, kSecond, timeout_ / 3);
    run_.advance(dice_.up_to(timeout_ / 4));
    if (!objects.empty()) owner_.free(objects);
    run_.advance(dice_.up_to(tick_));
    silence(kOwner, dice_.up_to(2 * timeout_));
    run_.advance(timeout_);
  }

  // The home has spilled its copy, and cannot read it when its own worker asks.
  void readers_own_disk_fails() {
    const Objects objects = save(2, any_size(), 2);
    crowd(kHome);
    faults_.fail_disk(kHome, &Drive::reads_to_fail, UINT64_MAX, timeout_);
    worker_on(kHome).get(objects);
    run_.advance(timeout_);
  }

  // The home thaws and answers an old ping, when nothing has reached it for a third of a timeout.
  void old_answer_arrives() {
    const Objects objects = save(1, run_.scenario.largest_object, 1);
    cache_on(kReader, save(1, 1, 1));  // So that the two are connected.
    const Duration cut_after = timeout_ / 4 + dice_.up_to(timeout_ / 10);
    faults_.pause(kHome, cut_after + timeout_ / 3);
    worker_on(kReader).get(objects);
    run_.advance(cut_after);
    faults_.separate(kReader, kHome, kForGood);
    run_.advance(2 * timeout_);
  }

  // The reader can reach nobody but the owner, who names a new holder halfway through the timeout.
  void new_holder_is_out_of_reach_too() {
    const Objects objects = save(1, any_size(), 1);
    for (const NodeId node : {kHome, kSecond}) faults_.separate(kReader, node, kForGood);
    worker_on(kReader).get(objects);
    run_.advance(timeout_ / 4 + dice_.up_to(timeout_ / 3));
    worker_on(kSecond).get(objects);
    run_.advance(2 * timeout_);
  }

  // The reader loses both holders at once. If the object is large, nothing has been granted yet,
  // so no stall warns the reader.
  void holders_fall_silent_together() {
    const Objects objects = save(1, run_.scenario.largest_object, 1);
    cache_on(kSecond, objects);
    for (const NodeId node : {kHome, kSecond}) silence(node, kForGood);
    worker_on(kReader).get(objects);
    run_.advance(2 * timeout_);
  }

  // The home falls silent, and the only other candidate is slow to say that it has no copy.
  void denial_comes_late() {
    const Objects objects = save_with_false_lead();
    silence(kHome, kForGood);
    faults_.pause(kSecond, dice_.up_to(timeout_));
    worker_on(kReader).get(objects);
    run_.advance(2 * timeout_);
  }

  // A node tells a search that it has no copy, and then gets one. It is away for a moment when the
  // home dies and a second call joins that search.
  void denial_goes_stale() {
    const Objects objects = save_with_false_lead();
    const Duration denied_by = 5 * tick_ + dice_.up_to(4 * tick_);
    faults_.separate(kReader, kHome, denied_by + tick_);
    worker_on(kReader).get(objects);
    run_.advance(denied_by);
    worker_on(kSecond).get(objects);
    run_.advance(tick_);
    faults_.kill(kHome, kForGood);
    faults_.pause(kSecond, timeout_ / 2 - dice_.up_to(timeout_ / 10) - Duration(1));
    worker_on(kReader).get(objects);
    run_.advance(timeout_);
  }

  // The reader dials a dead node, and is paused before the refusal comes. It wakes to that refusal,
  // and to a call for an object of the node's next life.
  void refusal_goes_stale() {
    const Objects of_last_life = save(1, 1, 1);
    Client& reader = worker_on(kReader);
    faults_.kill(kHome, tick_);
    reader.get(of_last_life);
    run_.advance(dice_.up_to(2 * run_.scenario.latency));
    faults_.pause(kReader, timeout_ / 3);
    run_.advance(2 * tick_);
    worker_on(kHome).save({{any_size(), kHome}}, [&workload = workload_, &reader](Object& object) {
      workload.remember(object);
      reader.get({&object});
    });
    run_.advance(timeout_);
  }

  // A holder dies while every node that could replace it is draining. Nothing tells the owner when
  // those drains end.
  void repair_has_nowhere_to_go() {
    save(1, any_size(), 2);
    for (NodeId node = 0; node < run_.scenario.nodes; ++node) {
      if (node != kHome && node != kSecond) worker_on(node).drain(0);
    }
    run_.advance(tick_);
    faults_.kill(kSecond, kForGood);
    run_.advance(2 * timeout_);
    worker_on(kReader).end_drain();
    run_.advance(2 * timeout_);
  }

  // The path is long, and the home pauses for under half a timeout while it is being dialed.
  void far_home_stumbles() {
    const Objects objects = save(1, 1, 1);
    worker_on(kReader).get(objects);
    run_.advance(dice_.up_to(8 * run_.scenario.latency));
    faults_.pause(dice_.among({kOwner, kHome}), timeout_ / 2 - dice_.up_to(tick_) - Duration(1));
    run_.advance(timeout_);
  }

  // A whole rack fails, and the copies must spread over the others, although some are cached next
  // to a primary. A rack that was only cut off gets its copies back if it would otherwise be left
  // out.
  void rack_fails() {
    const std::vector<RackId>& racks = run_.scenario.racks;
    const std::set<RackId> all(racks.begin(), racks.end());
    const Objects objects = save(dice_.between(1, 3), any_size(), dice_.between(2, 3));
    const auto require = [&](std::size_t count) {
      for (const Object* object : objects) world_.spread.require(*object, count);
    };
    require(all.size());
    for (int i = 0; i < 3; ++i) cache_on(static_cast<NodeId>(dice_.below(racks.size())), objects);
    const RackId lost = dice_.any_of(racks);
    if (lost == racks[kOwner]) return;
    const bool kills = dice_.one_in(2);
    faults_.fail_rack(lost, kills, 5 * timeout_);
    run_.advance(5 * timeout_ - tick_);
    require(all.size() - 1);
    run_.advance(3 * timeout_);
    if (!kills) require(all.size());
  }

  // The home has spilled its copies, and they go bad on the disk before its own worker asks.
  void spilled_copy_rots() {
    const Objects objects = save(2, any_size(), dice_.between(1, 2));
    crowd(kHome);
    for (Object* object : objects) faults_.damage(object->presences.at(kHome));
    worker_on(kHome).get(objects);
    run_.advance(timeout_);
  }

  // Ranges are read when the owner has long been silent, or the home's copy is damaged or gone.
  void range_meets_a_fault() {
    const Objects objects = save(1, 2 * Layout::kLargestSmallObject, dice_.between(1, 2));
    for (Object* object : objects) {
      if (dice_.one_in(3)) {
        silence(kOwner, 3 * timeout_);
        run_.advance(timeout_ + (2 * tick_));
      } else {
        dice_.one_in(2) ? faults_.damage(object->presences.at(kHome)) : faults_.kill(kHome, tick_);
        run_.advance(2 * tick_);
      }
      for (int i = 0; i < 3; ++i) worker_on(kReader).get_range(*object);
    }
    run_.advance(2 * timeout_);
  }

  // The home cannot read what it has spilled. Asked whether it has the object, it still says yes.
  void range_meets_a_failed_disk() {
    const Objects objects = save(1, run_.scenario.largest_object, dice_.between(1, 2));
    crowd(kHome);
    faults_.fail_disk(kHome, &Drive::reads_to_fail, UINT64_MAX, kForGood);
    for (Object* object : objects) worker_on(kReader).get_range(*object);
    run_.advance(2 * timeout_);
  }

  // The destination is full of primaries, so the pushes wait for good. The throttle must not.
  void pushes_find_no_room() {
    const Objects objects = save(4, run_.scenario.store_bytes / 6, 1);
    crowd(kReader);
    Client& pusher = worker_on(kHome);
    pusher.push(objects, kReader);
    pusher.throttle(kReader);
    run_.advance(run_.scenario.full_timeout + timeout_);
  }

  // Only the reader has lost the holders, so no view shortens its wait. New calls may keep joining.
  void reader_alone_loses_the_holders() {
    const Objects objects = save(1, any_size(), 2);
    for (const NodeId node : {kHome, kSecond}) faults_.separate(kReader, node, kForGood);
    const bool is_joined = dice_.one_in(2);
    for (int i = 0; i < 6; ++i) {
      if (i == 0 || is_joined) worker_on(kReader).get(objects);
      run_.advance(timeout_ / 4);
    }
  }

  // The owner's answers queue behind a block of its neighbour's object for longer than a timeout.
  void owners_link_is_slow() {
    const Objects objects = save(1, 1, 1);
    const Objects bulk =
        Script::save(worker_on(kOwner), {{run_.scenario.largest_object, kOwner}}, 1);
    faults_.slow_down(kOwner, 32 * kKiB / (timeout_ / std::chrono::seconds(1)), 3 * timeout_);
    worker_on(kReader).get(bulk);
    run_.advance(dice_.up_to(timeout_ / 2));
    if (!objects.empty()) worker_on(kReader).locate(objects);
    run_.advance(3 * timeout_);
  }

  // The reader's node wakes to the rest of a block, and to the end of the get that wanted it.
  void get_is_cancelled_in_mid_block() {
    const Objects objects = save(1, run_.scenario.largest_object, 1);
    cache_on(kReader, save(1, 1, 1));
    faults_.slow_down(kHome, 2 * kMiB, 2 * timeout_);
    Client& reader = worker_on(kReader);
    for (int i = 0; i < 8; ++i) {
      reader.get(objects, false);
      run_.advance(dice_.up_to(std::chrono::milliseconds(100)));
      faults_.pause(kReader, tick_ / 4);
      reader.cancel_any();
      run_.advance(4 * tick_);
    }
  }

 private:
  std::uint64_t any_size() { return dice_.spread(1, run_.scenario.largest_object); }

  Objects save(std::size_t count, std::uint64_t size, std::uint64_t copies) {
    return Script::save(owner_, std::vector(count, Client::NewObject{size, kHome}), copies);
  }

  // The second node loses its cached copy in a restart, and the owner goes on naming it.
  Objects save_with_false_lead() {
    Objects objects = save(1, dice_.spread(1, 16 * kKiB), 1);
    cache_on(kSecond, objects);
    faults_.kill(kSecond, tick_);
    run_.advance(timeout_);
    return objects;
  }

  // With primaries, until one more does not fit.
  void crowd(NodeId node) {
    const std::uint64_t size = run_.scenario.store_bytes / 10;
    for (int i = 0; i < 10; ++i) worker_on(node).save({{size, node}}, [](Object& /*filler*/) {});
    await_answers();
  }

  Client& owner_ = worker_on(kOwner);
};

using Ambush = void (Ambushes::*)();

Ambush draw_rare_ambush(const Scenario& scenario, Dice& dice) {
  if (scenario.spill_bytes > 0)
    return dice.among({&Ambushes::readers_own_disk_fails, &Ambushes::range_meets_a_failed_disk});
  if (!scenario.is_roomy()) return &Ambushes::pushes_find_no_room;
  return dice.among({&Ambushes::free_overtakes_a_search, &Ambushes::reader_alone_loses_the_holders,
                     &Ambushes::owners_link_is_slow, &Ambushes::get_is_cancelled_in_mid_block});
}

}  // namespace

void lay_ambush(const Stage& stage) {
  Ambushes ambushes(stage);
  const Scenario& scenario = stage.world.run.scenario;
  Dice& dice = stage.world.run.dice;
  if (scenario.kind == Kind::kRareAmbush) return (ambushes.*draw_rare_ambush(scenario, dice))();
  if (scenario.kind == Kind::kFar) return ambushes.far_home_stumbles();
  if (!scenario.racks.empty()) return ambushes.rack_fails();
  if (scenario.kind == Kind::kExtraAmbush) {
    if (scenario.spill_bytes > 0 && dice.one_in(2)) return ambushes.spilled_copy_rots();
    if (scenario.is_roomy() && scenario.calls % 5 == 0) return ambushes.range_meets_a_fault();
    const auto ambush = dice.among(
        {&Ambushes::new_holder_is_out_of_reach_too, &Ambushes::holders_fall_silent_together,
         &Ambushes::denial_comes_late, &Ambushes::denial_goes_stale, &Ambushes::refusal_goes_stale,
         &Ambushes::repair_has_nowhere_to_go});
    return (ambushes.*ambush)();
  }
  if (scenario.spill_bytes > 0 && dice.one_in(3)) return ambushes.readers_own_disk_fails();
  if (!scenario.is_roomy()) return ambushes.cache_is_no_stand_in();
  if (scenario.calls % 5 == 0) return ambushes.old_answer_arrives();
  if (dice.one_in(4)) return ambushes.free_overtakes_a_search();
  dice.one_in(2) ? ambushes.second_holder_stumbles() : ambushes.free_overtakes_a_repair();
}

}  // namespace plasmid::sim
