#include "jobs/frees.h"

#include <algorithm>
#include <bit>
#include <ranges>

namespace plasmid::jobs {

Frees::Runs Frees::add(Share& share, std::span<const NumberSet::Run> runs, PeerId from) {
  Runs added;
  if (share.has_ended) return added;
  for (const NumberSet::Run& run : runs) {
    std::ranges::copy(share.freed.add(run), std::back_inserter(added));
  }
  drop_copies(share, added);
  const auto kept = kept_.find(share.id);
  if (kept == kept_.end()) {
    heard_at_[share.id] = cluster_.context.now;
  } else if (!added.empty()) {
    for (Recorder& recorder : std::views::values(kept->second.others)) {
      for (const NumberSet::Run& run : added) recorder.untold.add(run);
      if (from == kSelf || !cluster_.context.draining) recorder.debt.incur(cluster_.context.now);
    }
    untold_.insert(share.id);
  }
  return added;
}

// A run may stand for far more numbers than there are copies here.
void Frees::drop_copies(const Share& share, const Runs& runs) {
  std::vector<std::uint64_t> numbers;
  for (const auto& [first, end, bits] : runs) {
    for (std::uint64_t word = first; word < end; ++word) {
      if (numbers.size() > wire::kMostItems) return sweep(share.id);
      for (std::uint64_t left = bits; left != 0; left &= left - 1) {
        numbers.push_back((word * NumberSet::kWordBits) + std::countr_zero(left));
      }
    }
  }
  cluster_.tools.transfer.drop_freed(share.id, numbers);
}

void Frees::flush() {
  const std::size_t step = cluster_.context.settings.drops_in_step;
  for (std::size_t seen = 0; seen < step && !sweeps_.empty();) {
    const auto [id, from] = *sweeps_.begin();
    sweeps_.erase(id);
    const Share* share = cluster_.shares.find(id);
    if (share == nullptr) continue;
    std::vector<std::uint64_t> freed;
    const auto next = cluster_.store.for_some_copies_of(id, from, step, [&](const Copy& copy) {
      ++seen;
      if (share->is_freed(copy.id.number)) freed.push_back(copy.id.number);
    });
    std::ranges::sort(freed);  // Oldest first, which keeps the holes few.
    cluster_.tools.transfer.drop_freed(id, freed);
    if (next) sweeps_.emplace(id, *next);
  }
}

void Frees::keep(Share& share) {
  if (share.freed.empty() || keeps(share.id)) return;
  heard_at_.erase(share.id);
  choose_recorders(share, kept_[share.id]);
}

void Frees::remember(Share& share) {
  std::optional<Life>& heir = remembered_[share.id];
  const PeerId steward = cluster_.shares.steward_of(share.id);
  if (!heir && cluster_.peers.address(steward) != share.owner_node) heir = Life{steward};
  share.idle_rounds = 0;
}

void Frees::forget(OwnerId share) {
  remembered_.erase(share);
  kept_.erase(share);
  untold_.erase(share);
  heard_at_.erase(share);
  if (Share* known = cluster_.shares.find(share)) {
    known->freed = {};
    known->is_spent = false;
  }
}

void Frees::on_spent(Share& share) {
  constexpr std::uint64_t kHeapForShare = 48 * kKiB;  // They take about 1/32 of it.
  if (!keeps(share.id)) return forget(share.id);
  if (std::exchange(share.is_spent, true)) return;
  std::erase(spent_, share.id);
  spent_.push_back(share.id);
  const std::size_t most =
      std::clamp<std::uint64_t>(cluster_.tools.heap.limit() / kHeapForShare, 128, 8192);
  for (; spent_.size() > most; spent_.pop_front()) {
    const Share* oldest = cluster_.shares.find(spent_.front());
    if (oldest != nullptr && oldest->is_spent) forget(oldest->id);
  }
}

void Frees::choose_recorders(const Share& share, Kept& kept) {
  std::vector<PeerId> nodes = cluster_.shares.recorders_of(share.owner_node);
  // If most nodes are draining, the others are too few to take this one's place.
  kept.is_recorder = std::erase(nodes, kSelf) > 0 || nodes.size() < Shares::kRecorders;
  std::erase_if(kept.others, [&](const auto& entry) {
    return !cluster_.is_present(entry.first) || std::ranges::count(nodes, entry.first.node) == 0;
  });
  for (const PeerId node : nodes) {
    const auto [entry, is_new] = kept.others.try_emplace(cluster_.life_of(node));
    if (is_new) {
      entry->second.untold = share.freed;
      entry->second.debt.incur(cluster_.context.now);
    }
    if (is_new || !kept.is_recorder) untold_.insert(share.id);
  }
}

// A founder that is back calls no roll, so it is taught unasked.
void Frees::on_new_view() {
  for (auto& [id, heir] : remembered_) {
    Share& share = *cluster_.shares.find(id);
    if (!heir || cluster_.peers.address(heir->node) == share.owner_node) continue;
    if (cluster_.peers.address(cluster_.shares.steward_of(id)) != share.owner_node) continue;
    heir.reset();
    keep(share);
  }
  for (auto& [id, kept] : kept_) choose_recorders(*cluster_.shares.find(id), kept);
  for (const OwnerId id : std::vector(untold_.begin(), untold_.end())) tell(id);
}

bool Frees::is_handed_on() const {
  return std::ranges::all_of(untold_, [this](OwnerId id) {
    return Debt::are_settled(
        kept_.at(id).others | std::views::values | std::views::transform(&Recorder::debt),
        cluster_.context);
  });
}

void Frees::tell(OwnerId id) {
  Kept& kept = kept_.at(id);
  bool is_done = true;
  for (auto& [life, recorder] : kept.others) {
    if (recorder.sent.empty() && recorder.untold.empty()) continue;
    is_done = false;
    if (recorder.sent.empty()) {
      recorder.sent = recorder.untold.take_runs(wire::kMostItems);
      recorder.tag = cluster_.next_tag();
      recorder.debt.on_sent(recorder.untold.empty());
    } else if (!cluster_.must_repeat(life.node, recorder.sent_at)) {
      continue;
    }
    recorder.sent_at = cluster_.context.now;
    cluster_.shares.describe_to(life.node, id);  // So that the set goes with the job's end.
    const Share& share = *cluster_.shares.find(id);
    const wire::RecordFrees record{share.route(), recorder.tag, 1, 0, share.is_spent};
    cluster_.peers.send(life.node, record, recorder.sent);
  }
  if (!is_done) return;
  untold_.erase(id);
  if (kept.is_recorder) return;
  kept_.erase(id);
  heard_at_[id] = cluster_.context.now;
}

void Frees::on_roll_call(PeerId from, Share& share, bool is_founder) {
  share.is_spent = false;
  if (const auto taught = remembered_.find(share.id); taught != remembered_.end() && !is_founder) {
    const Life heir = cluster_.life_of(from);
    if (std::exchange(taught->second, heir) != heir) keep(share);
  }
  const auto kept = kept_.find(share.id);
  if (kept == kept_.end() || from == kSelf) return;
  const auto found = kept->second.others.find(cluster_.life_of(from));
  const bool is_told = found != kept->second.others.end() && found->second.untold.empty() &&
                       found->second.sent.empty();
  if (is_told) return;
  cluster_.peers.send(from, wire::RecordFrees{share.route(), 0, 0},
                      share.freed.runs(wire::kMostItems));
}

void Frees::relay(PeerId caller, const wire::In<wire::RecordFrees>& frees) {
  auto open = std::ranges::find_if(relays_, [&](const Relay& other) {
    return other.tag == 0 && other.share.owner == frees.share.owner;
  });
  if (open == relays_.end()) open = relays_.insert(relays_.end(), Relay{frees.share});
  for (const NumberSet::Run& run : frees.items) open->freed.add(run);
  open->callers.emplace_back(caller, frees.tag);
}

bool Frees::pass_on(const wire::In<wire::PassOnFrees>& frees) {
  if (!std::ranges::all_of(frees.items, &NumberSet::Run::is_valid)) return false;
  if (cluster_.roster.view().find(frees.holder) != nullptr)
    cluster_.peers.send(cluster_.peers.id_of(frees.holder), wire::RecordFrees{frees.share, 0, 0},
                        frees.items);
  return true;
}

// A suspect is told but not waited for. The callers tell it too, and so does the steward later.
void Frees::send(Relay& relay) {
  relay.tag = cluster_.next_tag();
  const Runs runs = relay.freed.take_runs(wire::kMostItems);
  if (!relay.freed.empty()) return;  // Its callers will tell the members themselves.
  for (const PeerId node : cluster_.everyone()) {
    cluster_.peers.send(node, wire::RecordFrees{relay.share, relay.tag, 0}, runs);
    relay.awaited.insert(node);
  }
}

// What was freed meanwhile waits for the tick, so that many frees share a message.
void Frees::on_recorded(PeerId from, const wire::Recorded& recorded) {
  for (Relay& relay : relays_) {
    if (relay.tag != recorded.tag || relay.awaited.erase(from) == 0) continue;
    const auto is_suspect = [this](PeerId node) { return cluster_.is_suspect(node); };
    if (!std::ranges::all_of(relay.awaited, is_suspect)) continue;
    std::vector<Address> silent;
    for (const PeerId node : relay.awaited | std::views::take(wire::kMostItems))
      silent.push_back(cluster_.peers.address(node));
    for (const auto& [caller, tag] : std::exchange(relay.callers, {}))
      cluster_.peers.send(caller, wire::Freed{relay.share, tag}, silent);
  }
  const auto kept = kept_.find(recorded.share);
  if (kept == kept_.end()) return;
  const auto found = kept->second.others.find(cluster_.life_of(from));
  if (found == kept->second.others.end() || found->second.tag != recorded.tag) return;
  found->second.debt.on_confirmed(cluster_.context.now);
  const bool was_full = std::exchange(found->second.sent, {}).size() == wire::kMostItems;
  if (was_full || found->second.untold.empty()) tell(recorded.share);
}

void Frees::tick() {
  for (Relay& relay : relays_) {
    if (relay.age++ == 0) send(relay);
  }
  relays_.remove_if([](const Relay& relay) { return relay.age > kAskAfter; });
  for (const OwnerId id : std::vector(untold_.begin(), untold_.end())) tell(id);
  const Time long_ago = cluster_.context.now - (2 * cluster_.context.settings.timeout);
  for (auto next = heard_at_.begin(); next != heard_at_.end();) {
    const auto [id, heard_at] = *next++;
    if (heard_at >= long_ago || sweeps_.contains(id)) continue;
    remembered_.contains(id) ? void(heard_at_.erase(id)) : forget(id);
  }
}

}  // namespace plasmid::jobs
