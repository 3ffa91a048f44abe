// Scripts in which stores are full.
#include "ownership/directory/ring.h"
#include "sim/engine/describe.h"
#include "sim/seeds/script.h"

namespace plasmid::sim {
namespace {

// Each rival frees its objects as soon as its call returns, so all must finish (9a).
class Rivals : Script {
 public:
  using Script::Script;

  void play() {
    // Each of a pair needs the room that the other holds, for its second copies.
    const bool is_pair = machines_.size() == 2;
    const auto running = std::make_shared<std::uint64_t>(is_pair ? 2 : dice_.between(2, 5));
    const Duration spread = dice_.spread(std::chrono::microseconds(10), tick_);
    std::vector<Client*> rivals;
    for (std::uint64_t i = 0; i < *running; ++i) {
      Client& rival = worker_on(is_pair ? static_cast<NodeId>(i) : any_node());
      rivals.push_back(&rival);
      const std::uint64_t copies = (scatters_ ? dice_.one_in(3) : is_pair) ? 2 : 1;
      const auto on_done = [&run = run_, &rival, running](const Objects& saved,
                                                          std::size_t failed) {
        if (failed > 0) {
          run.violate("9a all finish", "{} objects of {}'s call failed, though it fits the stores",
                      failed, short_name(rival.id()));
        }
        if (!saved.empty()) rival.free(saved);
        --*running;
      };
      run_.after(dice_.up_to(spread),
                 [&rival, objects = draw_call(rival.node(), copies), copies, on_done] {
                   rival.save_in_batches(objects, copies, on_done);
                 });
    }
    if (scatters_ && dice_.one_in(2)) stall(rivals, spread);
    if (run_.advance_until([&] { return *running == 0; }, 20 * run_.scenario.full_timeout)) return;
    run_.violate("9a all finish", "{} calls never end", *running);
  }

 private:
  NodeId any_node() { return static_cast<NodeId>(dice_.below(machines_.size())); }

  // Too short for any error, but long enough for calls to begin without all their answers.
  void stall(const std::vector<Client*>& rivals, Duration spread) {
    run_.advance(dice_.up_to(2 * spread));
    const Duration length = dice_.up_to(timeout_ * 2 / 5);
    dice_.one_in(4) ? faults_.pause(*rivals[dice_.below(rivals.size())], length)
                    : silence(any_node(), length);
  }

  // From 40% to 70% of each store that it goes to, with its second copies.
  std::vector<Client::NewObject> draw_call(NodeId from, std::uint64_t copies) {
    const std::uint64_t store = run_.scenario.store_bytes;
    const std::uint64_t size = dice_.spread(store / 100, store / 12);
    std::vector<NodeId> homes{scatters_ && dice_.one_in(2) ? any_node() : from};
    for (NodeId node = 0; scatters_ && node < machines_.size(); ++node) {
      if (node != homes[0] && dice_.one_in(2)) homes.push_back(node);
    }
    const std::uint64_t share =
        store * dice_.between(40, 70) / 100 / (copies == 1 ? 1 : homes.size());
    std::vector<Client::NewObject> objects;
    for (const NodeId home : homes) {
      objects.insert(objects.end(), share / Layout(size).footprint(), {size, home});
    }
    return objects;
  }

  const bool scatters_ = run_.scenario.kind == Kind::kRivalScatters;
};

// One owner's objects have a primary on the node that fails, and a cached copy on one node that is
// full of cache. Another's have two primaries, and their repair needs room. Nothing is lost (6c).
class LastCopies : Script {
 public:
  using Script::Script;

  void play() {
    const std::uint64_t store = run_.scenario.store_bytes;
    const std::uint64_t size = round_up(dice_.spread(store / 60, store / 12), kPage);
    const auto tenths = [&](std::uint64_t count, NodeId home) {
      return std::vector<Client::NewObject>(store * count / 10 / Layout(size).footprint(),
                                            {size, home});
    };
    const Objects doubles = save(worker_on(kOwners), tenths(dice_.between(2, 4), kDoomed), 2);
    if (doubles.empty()) return;
    std::vector<NodeId> others = line_of_repair(*doubles.front());
    const NodeId cache = others.front();
    std::erase_if(others, [&](NodeId node) {
      const auto is_there = [&](const Object* object) { return object->presences.contains(node); };
      return node == cache || node == kOwners || std::ranges::any_of(doubles, is_there);
    });
    Client& owner = worker_on(dice_.among({kOwners, others.at(0)}));
    const Objects singles = save(owner, tenths(dice_.between(1, 3), kDoomed), 1);
    cache_on(cache, singles);
    cache_on(cache, save(worker_on(others.at(1)), tenths(7, others.at(1)), 1));
    workload_.release_views();
    run_.advance(timeout_);
    const auto is_cached = [&](const Object* object) {
      return object->presences.contains(cache) && object->presences.at(cache).is_visible();
    };
    Objects cached;
    std::ranges::copy_if(singles, std::back_inserter(cached), is_cached);
    fail(kDoomed, kForGood);
    run_.advance(5 * timeout_);
    for (const Object* object : cached) {
      const auto survives = [](const Presence& at) {
        return at.node != kDoomed && at.is_visible();
      };
      if (object->count_holders(survives) > 0) continue;
      run_.violate("6c last copy", "a repair has evicted the last copy of {}",
                   short_name(object->ref.id));
    }
  }

 private:
  static constexpr NodeId kOwners = 0;
  static constexpr NodeId kDoomed = 1;

  // An owner begins every node's line at the same turn.
  std::vector<NodeId> line_of_repair(const Object& object) const {
    std::vector<wire::RosterEntry> members(run_.scenario.nodes);
    for (NodeId node = 0; node < run_.scenario.nodes; ++node) members[node] = {address_of(node)};
    const Ring ring = Ring::of(members);
    const std::vector<Address> seconds = ring.line(address_of(kDoomed), 0, members.size());
    const auto second = std::ranges::find_if(seconds, [&](const Address& at) {
      const auto found = object.presences.find(node_at(at));
      return found != object.presences.end() && found->second.primary_until == kNever;
    });
    const std::size_t turn = second - seconds.begin();
    std::vector<NodeId> line;
    for (const Address& next : ring.line(seconds.at(turn), turn, members.size())) {
      if (node_at(next) != kDoomed) line.push_back(node_at(next));
    }
    return line;
  }
};

// A worker's objects have their home on a node that pauses, and are cached on the worker's own. A
// stopping node's last copies fit nowhere else. The worker pauses too, at any step of the inquiry,
// and the other two nodes may stall meanwhile. No possible last copy gives way (6f).
class StoppingBesideCache : Script {
 public:
  using Script::Script;

  void play() {
    run_.advance(3 * timeout_);
    for (NodeId other = kStopping + 1; other < machines_.size(); ++other)
      save(worker_on(other), tenths(9, other), 1);
    JobRecord& job = worker_on(kStopping).jobs().make(1, true, [](JobRecord&) {});
    await_answers();
    workload_.remember(job);
    save(worker_on(kStopping), tenths(6, kStopping), {.copies = 1, .job = &job});
    Client& owner = worker_on(kCache);
    const Objects cached = save(owner, tenths(6, kHome), 1);
    cache_on(kCache, cached);
    workload_.release_views();
    run_.advance(dice_.spread(tick_, timeout_));
    const auto any_wait = [this] { return dice_.spread(run_.scenario.latency / 4, 2 * timeout_); };
    const Time end = run_.now() + (5 * timeout_);  // Before the shortest orphan time.
    faults_.pause(kHome, 10 * timeout_);
    run_.after(dice_.one_in(4) ? Duration() : any_wait(),
               [&faults = faults_, &owner, length = 8 * timeout_] { faults.pause(owner, length); });
    faults_.terminate(kStopping, {}, timeout_);
    for (auto stalls = dice_.between(0, 3); stalls > 0; --stalls) {
      run_.advance(any_wait() / 2);
      silence(dice_.among({kCache, kStopping}), any_wait() / 2);
    }
    run_.advance(end - run_.now());
    for (const Object* object : cached) {
      const auto survives = [](const Presence& at) { return at.node != kHome && at.is_visible(); };
      if (object->count_holders(survives) > 0) continue;
      run_.violate("6f last copy", "a stop has evicted {}", short_name(object->ref.id));
    }
  }

 private:
  static constexpr NodeId kCache = 0;
  static constexpr NodeId kHome = 1;
  static constexpr NodeId kStopping = 2;

  std::vector<Client::NewObject> tenths(std::uint64_t count, NodeId home) const {
    return {run_.scenario.store_bytes * count / 10 / Layout(size_).footprint(), {size_, home}};
  }

  const std::uint64_t size_ =
      round_up(dice_.spread(run_.scenario.store_bytes / 60, run_.scenario.store_bytes / 12), kPage);
};

}  // namespace

void race_for_room(const Stage& stage) { Rivals(stage).play(); }

void endanger_last_copies(const Stage& stage) {
  stage.world.run.dice.one_in(3) ? StoppingBesideCache(stage).play() : LastCopies(stage).play();
}

}  // namespace plasmid::sim
