// A node works on a long call a window at a time. Each window must not cost a new timeout (3a).
#include "sim/seeds/script.h"

namespace plasmid::sim {
namespace {

class LongCall : Script {
 public:
  using Script::Script;

  void play() {
    auto call = dice_.among(
        {&LongCall::gather, &LongCall::stream, &LongCall::push, &LongCall::push_behind_another});
    const bool is_mixed = run_.scenario.kind == Kind::kMixedGather;
    if (is_mixed) call = &LongCall::gather;
    may_restart_ = is_mixed || call != &LongCall::gather;
    (this->*call)();
    run_.advance(3 * timeout_);
    // The rest of the seed would mostly wait for these to move.
    for (Client* worker : workers_) {
      if (worker->is_usable()) worker->close();
    }
  }

 private:
  static constexpr NodeId kCaller = 0;
  static constexpr NodeId kDestination = 1;
  static constexpr NodeId kSafe = 2;  // These three come to no harm.
  static constexpr NodeId kFirstVictim = 3;

  void gather() {
    const Objects objects = prepare(dice_.between(100, 6000), kTiny);
    strike_around([&] { worker(kCaller).get(objects, dice_.one_in(2)); });
  }

  // The first object keeps the worker waiting, and it is all the node's window can take.
  void stream() {
    // A stream's own limits are fixed. With tiny slices too, a seed that passes them takes minutes.
    const bool is_huge = machines_[kCaller]->core().context().settings.reads_in_slice > 1000;
    Objects objects =
        prepare(is_huge ? dice_.between(16'000, 24'000) : dice_.spread(100, 2000), kTiny);
    if (dice_.one_in(2)) {
      fill(kCaller);
      objects.insert(objects.begin(),
                     save(worker(kSafe), {{Scenario::kLargestObject, kSafe}}, 1).at(0));
    }
    strike_around([&] { worker(kCaller).stream(objects); });
  }

  void push() {
    const Objects objects = prepare(dice_.between(12, 20), Scenario::kLargestObject);
    strike_around([&] { worker(kCaller).push(objects, kDestination); });
  }

  // The first push waits for room, and has all the offers that one destination may have.
  void push_behind_another() {
    const Objects objects = prepare(dice_.spread(10, 1000), kTiny);
    fill(kDestination);
    Client& caller = worker(kCaller);
    caller.push(save(caller, {6, {Scenario::kLargestObject, kCaller}}, 1), kDestination);
    strike_around([&] { worker(kCaller).push(objects, kDestination); });
  }

  Client& worker(NodeId node) { return *workers_.emplace_back(&worker_on(node)); }

  // With primaries, so that a large object does not fit, and thousands of tiny ones do.
  void fill(NodeId node) {
    const std::uint64_t size = (run_.scenario.store_bytes - (5 * kMiB)) / 6;
    save(worker(node), {6, {size, node}}, 1);
  }

  // Saves about `count` objects, in a group for each of the nodes that may fail.
  Objects prepare(std::uint64_t count, std::uint64_t size) {
    const NodeId victims = run_.scenario.nodes - kFirstVictim;
    Objects all;
    for (NodeId victim = kFirstVictim; victim < run_.scenario.nodes; ++victim) {
      const bool is_home = dice_.one_in(2);
      const bool is_owner = !is_home || dice_.one_in(4);
      const bool is_spared = size == kTiny && dice_.one_in(6);
      Client& owner = worker_on(is_owner ? victim : kSafe);
      const Client::NewObject each{size, is_home || size != kTiny ? victim : kSafe};
      const std::uint64_t share = (count + victims - 1) / victims;
      for (std::uint64_t left = share; left > 0; left -= std::min(left, kMostInSave)) {
        std::ranges::copy(save(owner, {std::min(left, kMostInSave), each}, 1),
                          std::back_inserter(all));
      }
      if (is_spared) continue;
      if (is_owner && dice_.one_in(2)) {
        blows_.emplace_back([this, &owner] { faults_.pause(owner, kForGood); });
      } else if (may_restart_ && dice_.one_in(3)) {
        blows_.emplace_back(
            [this, victim] { faults_.kill(victim, tick_); });  // It comes back empty.
      } else {
        blows_.emplace_back([this, victim] { fail(victim, kForGood); });
      }
    }
    if (dice_.one_in(3)) {
      for (std::size_t left = all.size(); left > 1; --left)
        std::swap(all[left - 1], all[dice_.below(left)]);
    }
    return all;
  }

  // All the failures come together, before the call or just after it.
  void strike_around(const std::function<void()>& call) {
    const bool comes_first = dice_.one_in(4);
    if (comes_first) call();
    if (comes_first) run_.advance(dice_.up_to(run_.scenario.latency));
    for (const auto& blow : blows_) blow();
    if (comes_first) return;
    run_.advance(dice_.up_to(dice_.one_in(2) ? 2 * tick_ : 2 * timeout_));
    call();
  }

  static constexpr std::uint64_t kTiny = 40;
  static constexpr std::uint64_t kMostInSave = 4096;

  bool may_restart_ = false;
  std::vector<std::function<void()>> blows_;
  std::vector<Client*> workers_;
};

}  // namespace

void make_long_call(const Stage& stage) { LongCall(stage).play(); }

}  // namespace plasmid::sim
