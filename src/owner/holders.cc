#include "owner/holders.h"

#include <algorithm>
#include <numeric>
#include <utility>

namespace plasmid {
namespace {

// Long, since finding out that a node is full costs a whole --full-timeout.
constexpr Ticks kBeatsShunned = 60;
constexpr Ticks kBeatsInTimeout = kTicksPerTimeout / kAskAfter;
constexpr std::size_t kScoutedForDead = 8;

// Neighbours by address usually share a rack. Steps of the golden section lead far from a node and
// from each other, and a stride that is coprime to the length comes to every node once.
std::size_t long_stride(std::size_t length) {
  std::size_t stride = std::max<std::size_t>(length * 382 / 1000, 1);
  while (std::gcd(stride, length) != 1) ++stride;
  return stride;
}

}  // namespace

Holders::Holders(const wire::Route& self, Buffer& outbox) : self_(self.owner), outbox_(outbox) {
  index_of(self.node);
}

HolderIndex Holders::index_of(const Address& address) {
  const auto [entry, is_new] =
      indexes_.try_emplace(address, static_cast<HolderIndex>(holders_.size()));
  if (is_new) holders_.push_back({address});
  return entry->second;
}

bool Holders::is_down_at(const Address& address) const {
  const auto found = indexes_.find(address);
  return found != indexes_.end() && is_down(found->second);
}

void Holders::on_roster(const wire::In<wire::Roster>& roster) {
  on_rack(kOwnNode, roster.rack);
  for (const HolderIndex index : roster_) holders_[index].listed = holders_[index].closed = false;
  has_list_ = !roster.items.empty();
  roster_ = {kOwnNode};
  for (std::size_t left = roster.items.size(); const Address& address : roster.items) {
    roster_.push_back(index_of(address));
    holders_[roster_.back()].closed = left-- <= roster.closed;
  }
  for (const HolderIndex index : roster_) holders_[index].listed = true;
  std::ranges::sort(roster_, {}, [this](HolderIndex index) { return address(index); });
  stride_ = have_racks() ? long_stride(roster_.size()) : 1;
}

void Holders::on_heard(HolderIndex index) {
  Holder& holder = holders_[index];
  holder.probe_age = 0;
  holder.refused = false;
  expected_.erase(index);
  if (std::exchange(holder.late, false)) has_news_ = true;
  if (!std::exchange(holder.down, false)) return;
  --down_count_;
  has_news_ = true;
}

void Holders::on_probed(HolderIndex index, bool is_alive) {
  node_silent_for_ = 0;
  if (!std::exchange(holders_[index].probing, false)) return;
  ++holders_[index].answers;
  holders_[index].answering_for = is_alive ? 2 : 0;
  if (is_alive) return on_heard(index);
  if (!is_down(index)) holders_[index].refused = true;
  take_for_dead(index);
}

void Holders::on_link_lost(const Address& address) {
  const HolderIndex* index = find_in(indexes_, address);
  if (index == nullptr) return;
  if (holders_[*index].relied_on) return check(*index);
  disconnected_.insert(*index);
}

void Holders::check_the_disconnected() {
  for (const HolderIndex index : std::exchange(disconnected_, {})) check(index);
}

void Holders::on_restarted(const Address& address) {
  const HolderIndex* index = find_in(indexes_, address);
  if (index == nullptr) return;
  on_heard(*index);
  holders_[*index].shunned_for = holders_[*index].found_full = 0;
  add_news(holders_[*index], News::kRestarted);
}

void Holders::take_for_dead(HolderIndex index) {
  if (index == kOwnNode || std::exchange(holders_[index].down, true)) return;
  ++down_count_;
  holders_[index].down_for = 0;
  holders_[index].silent_before = holders_[index].probe_age;
  idle_ = false;
  add_news(holders_[index], News::kDown);
}

void Holders::on_timed_out(HolderIndex index) {
  take_for_dead(index);
  holders_[index].down_for = kBeatsToGiveUp;
}

bool Holders::any_may_return() const {
  return any_down() && std::ranges::any_of(holders_, [](const Holder& holder) {
           return holder.down && holder.down_for < kBeatsToGiveUp;
         });
}

bool Holders::any_refused_lately() const {
  return any_down() && std::ranges::any_of(holders_, &Holder::has_refused_lately);
}

void Holders::doubt_the_guarded() {
  for (Holder& holder : holders_) {
    if (holder.guarded) add_news(holder, News::kDown);
  }
}

void Holders::add_news(Holder& holder, News news) {
  holder.news = std::max(holder.news, news);
  has_news_ = true;
}

void Holders::clear_news() {
  for (Holder& holder : holders_) holder.news = News::kNone;
  has_news_ = false;
}

std::vector<HolderIndex> Holders::relied_on() const {
  std::vector<HolderIndex> found;
  for (HolderIndex index = 0; index < holders_.size(); ++index) {
    if (holders_[index].relied_on) found.push_back(index);
  }
  return found;
}

void Holders::check(HolderIndex index) {
  if (index == kOwnNode) return;
  Holder& holder = holders_[index];
  idle_ = false;
  holder.wanted = holder.probed && !holder.probing;
  if (!holder.probed && !holder.probing) send_probe(index);
}

void Holders::send_probe(HolderIndex index) {
  idle_ = false;
  holders_[index].probed = holders_[index].probing = true;
  wire::append(outbox_, wire::Probe{route_to(index)});
}

bool Holders::await(HolderIndex index, Turn turn) {
  const Holder& holder = holders_[index];
  if (index == kOwnNode || holder.down || static_cast<std::int32_t>(holder.answers - turn) >= 0) {
    return true;
  }
  if (!holder.probing) send_probe(index);
  return false;
}

void Holders::expect_prompt_answer(HolderIndex index) {
  if (index == kOwnNode || is_late(index)) return;
  if (!holders_[index].probing) send_probe(index);
  expected_.insert(index);
}

void Holders::tick() {
  for (const HolderIndex index : std::exchange(expected_, {})) {
    if (!is_down(index)) holders_[index].late = has_news_ = true;
  }
}

void Holders::check_the_dead() {
  for (HolderIndex index = 0; any_down() && index < holders_.size(); ++index) {
    if (is_down(index)) check(index);
  }
}

void Holders::scout_beyond(HolderIndex failing) {
  const std::size_t count = kScoutedForDead * std::max<std::size_t>(down_count_, 1);
  for (const HolderIndex index : line_after(failing, count)) check(index);
}

std::vector<HolderIndex> Holders::line_after(HolderIndex after, std::size_t count) const {
  const std::size_t first = place_after(after);
  std::vector<HolderIndex> line;
  for (std::size_t i = 0; i < roster_.size() && line.size() < count; ++i) {
    if (!is_closed(in_line(first, i))) line.push_back(in_line(first, i));
  }
  return line;
}

std::size_t Holders::place_after(HolderIndex index) const {
  const auto by_address = [this](HolderIndex other) { return address(other); };
  const auto next = std::ranges::upper_bound(roster_, address(index), {}, by_address);
  return (next - roster_.begin()) + stride_ - 1;
}

void Holders::guard(HolderIndex index) {
  if (std::exchange(holders_[index].guarded, true) || index == kOwnNode) return;
  idle_ = false;
  wire::append(outbox_, wire::Guard{route_to(index), 1});
}

void Holders::shun(HolderIndex index) {
  holders_[index].shunned_for = kBeatsShunned;
  idle_ = false;
}

void Holders::on_declined(const Location& location, std::uint64_t size, bool would_fit) {
  if (location.has_copy()) return;
  Holder& holder = holders_[location.holder()];
  if (would_fit) {
    holder.too_large = std::max(holder.too_large, size + 1);
  } else {
    const bool is_recent = std::exchange(holder.too_large_at, beats_) == beats_;
    holder.too_large = is_recent ? std::min(holder.too_large, size) : size;
  }
}

bool Holders::lacks_room(HolderIndex index, const Record& record, Beat since) const {
  const Holder& holder = holders_[index];
  return holder.too_large_at >= since && record.size >= holder.too_large &&
         !record.has_copy_on(index);
}

void Holders::stop_watching() {
  for (HolderIndex index = 0; index < holders_.size(); ++index) {
    if (is_down(index)) {
      shun(index);
      holders_[index].rack.reset();  // So it must answer before it is chosen for its rack.
    }
    holders_[index].relied_on = holders_[index].wanted = holders_[index].probing = false;
    on_heard(index);
  }
}

void Holders::beat(bool anything_to_guard) {
  idle_ = true;
  ++beats_;
  for (HolderIndex index = 0; index < holders_.size(); ++index) {
    Holder& holder = holders_[index];
    holder.probed = false;
    if (holder.down) ++holder.down_for;
    if (holder.answering_for > 0) --holder.answering_for;
    if (!anything_to_guard && std::exchange(holder.guarded, false) && index != kOwnNode) {
      wire::append(outbox_, wire::Guard{route_to(index), 0});
    }
    // A running node answers within a timeout. So this owner's own node has been frozen, perhaps
    // for so long that the holder has dropped its copies as orphans.
    if (holder.probing && ++holder.probe_age == kBeatsInTimeout) doubt(index);
    if (holder.probing || holder.wanted || holder.down) check(index);
    if (holder.shunned_for > 0 && --holder.shunned_for > 0) idle_ = false;
  }
  check_own_node();
}

// A node that is frozen gives no warnings, so one guarded holder is probed at each beat. If no
// probe is answered for a timeout, all of them are in doubt.
void Holders::check_own_node() {
  for (std::size_t step = 0; step < holders_.size(); ++step) {
    last_in_turn_ = static_cast<HolderIndex>((last_in_turn_ + 1) % holders_.size());
    if (last_in_turn_ == kOwnNode || !holders_[last_in_turn_].guarded) continue;
    if (node_silent_for_++ == kBeatsInTimeout) doubt_the_guarded();
    return check(last_in_turn_);
  }
  node_silent_for_ = 0;
}

// Racks

// The more candidates have been passed over, the more are probed at once, so that a rack of them
// costs a few round trips. Silence takes far longer to find out, so after it all are probed.
Racks::Choice Racks::choose(const Record& record, std::span<const HolderIndex> candidates) {
  const bool knows_primaries = probe_primaries(record);
  Choice last_choice;
  for (std::size_t i = 0; i < candidates.size(); ++i) {
    const HolderIndex candidate = candidates[i];
    if (holders_.is_silent(candidate)) {
      probe_unknown(candidates);
    } else if (!holders_.rack(candidate)) {
      probe_unknown(candidates.first(std::min(1 + (4 * i), candidates.size())));
      if (!holders_.is_shunned(candidate)) return {.awaits_probe = true};
      last_choice.awaits_probe = !last_choice.holder;
    } else if (!knows_primaries) {
      return {.awaits_probe = true};
    } else if (!shares_rack(record, candidate)) {
      if (!holders_.is_shunned(candidate)) return {candidate};
      if (!last_choice.holder) last_choice = {candidate};
    }
  }
  return last_choice;
}

bool Racks::probe_primaries(const Record& record) {
  bool are_known = true;
  for (const Location& location : record.locations) {
    if (location.role() != Role::kKept || holders_.rack(location.holder())) continue;
    if (holders_.is_down(location.holder())) continue;
    holders_.check(location.holder());
    are_known = false;
  }
  return are_known;
}

void Racks::probe_unknown(std::span<const HolderIndex> candidates) {
  for (const HolderIndex candidate : candidates) {
    if (!holders_.rack(candidate)) holders_.check(candidate);
  }
}

bool Racks::shares_rack(const Record& record, HolderIndex holder) const {
  const std::optional<wire::Rack> rack = holders_.rack(holder);
  return rack && std::ranges::any_of(record.locations, [&](const Location& other) {
           return other.role() == Role::kKept && other.holder() != holder &&
                  holders_.rack(other.holder()) == rack;
         });
}

bool Racks::is_crowded(const Record& record, const Location& location) const {
  return holders_.have_racks() && location.role() == Role::kKept && !location.is_home() &&
         shares_rack(record, location.holder());
}

bool Racks::would_spread(const Record& record, const Location& location) const {
  const auto crowded = [&](const Location& other) { return is_crowded(record, other); };
  return holders_.rack(location.holder()) && !shares_rack(record, location.holder()) &&
         std::ranges::any_of(record.locations, crowded);
}

}  // namespace plasmid
