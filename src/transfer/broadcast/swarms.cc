#include "base/check.h"
#include "transfer/broadcast/swarm.h"

namespace plasmid {
namespace {

constexpr std::size_t kMostRunningForHolder = 128;

}  // namespace

void Swarms::start(std::span<Swarm::Member* const> members, PeerId holder, Lane lane) {
  auto swarm = std::make_unique<Swarm>(tools_, members, holder, lane);
  // The key is a digest, which forged refs can make collide. A swarm under another key only misses
  // the other readers of its objects.
  const auto is_taken = [this](wire::SwarmKey key) {
    const Swarm* other = find(key);
    return other != nullptr && !other->is_over();
  };
  while (is_taken(swarm->key())) swarm->draw_key();
  const wire::SwarmKey key = swarm->key();
  erase(key);  // An earlier one may have ended in this round.
  find_or_make(lines_, holder).waiting.push_back(*swarm);
  swarms_.emplace(key, Entry{std::move(swarm)});
  run_waiting(holder);
}

void Swarms::turn_to(Swarm& swarm, PeerId holder) {
  const bool is_running = swarms_.at(swarm.key()).counted_at.has_value();
  if (is_running && swarm.is_shared() && swarm.holder() != holder) return swarm.consider(holder);
  swarm.set_holder(holder);
  if (is_running) return swarm.ask_holder();
  swarm.unlink();
  find_or_make(lines_, holder).waiting.push_back(swarm);
  run_waiting(holder);
}

void Swarms::run_waiting(PeerId holder) {
  Line& line = *lines_.at(holder);
  while (line.running < kMostRunningForHolder && !line.waiting.empty()) {
    Swarm& swarm = take_front(line.waiting);
    if (swarm.is_over()) continue;
    ++line.running;
    swarms_.at(swarm.key()).counted_at = holder;
    running_.push_back(swarm);
    swarm.ask_holder();
  }
}

void Swarms::erase(wire::SwarmKey key) {
  const Entry* entry = find_in(swarms_, key);
  if (entry == nullptr) return;
  check(entry->swarm->is_over(), "an object is in one swarm at a time");
  const std::optional<PeerId> holder = entry->counted_at;
  swarms_.erase(key);
  if (!holder) return;
  --lines_.at(*holder)->running;
  run_waiting(*holder);
}

Swarm* Swarms::find(wire::SwarmKey key) const {
  const auto found = swarms_.find(key);
  return found == swarms_.end() ? nullptr : found->second.swarm.get();
}

bool Swarms::is_in_the_way(const Swarm& swarm) const {
  const std::optional<PeerId> holder = swarms_.at(swarm.key()).counted_at;
  return holder && !lines_.at(*holder)->waiting.empty();
}

void Swarms::tick() {
  for (Swarm& swarm : running_) swarm.tick();
}

void Swarms::flush() {
  for (std::size_t i = 0; i < tools_.changed.size(); ++i) {
    const wire::SwarmKey key = tools_.changed[i];
    if (Swarm* swarm = find(key)) swarm->is_over() ? erase(key) : swarm->announce();
  }
  tools_.changed.clear();
  shrink_if_sparse(swarms_);
}

}  // namespace plasmid
