#include "ownership/directory/holders.h"

#include <algorithm>
#include <utility>

#include "base/units.h"

namespace plasmid {
namespace {

// Long, since finding out that a node is full costs a whole --full-timeout.
constexpr Holders::Beat kBeatsShunned = 60;
constexpr Ticks kBeatsInTimeout = kTicksPerTimeout / kAskAfter;
constexpr HolderIndex kFew = 8;
constexpr std::size_t kMostScouted = 128;
// Small objects stay together, so that they share their messages.
constexpr std::uint64_t kBytesInTurn = kMiB;

}  // namespace

Holders::Holders(const wire::Route& self, Buffer& outbox) : self_(self.owner), outbox_(outbox) {
  static const auto kNoMembers = std::make_shared<const Ring>();
  ring_ = kNoMembers;
  index_of(self.node);
}

std::optional<HolderIndex> Holders::find(const Address& address) const {
  if (indexes_.empty()) {
    const auto found = std::ranges::find(holders_, address, &Holder::address);
    return found == holders_.end() ? std::nullopt
                                   : std::optional<HolderIndex>(found - holders_.begin());
  }
  const auto found = indexes_.find(address);
  return found == indexes_.end() ? std::nullopt : std::optional(found->second);
}

HolderIndex Holders::index_of(const Address& address) {
  if (const auto known = find(address)) return *known;
  const auto index = static_cast<HolderIndex>(holders_.size());
  holders_.push_back({address});
  for (auto next = static_cast<HolderIndex>(indexes_.size()); index >= kFew && next <= index;
       ++next)
    indexes_.emplace(holders_[next].address, next);
  follow_ring(index, true);
  return index;
}

bool Holders::is_down_at(const Address& address) const {
  const auto index = find(address);
  return index && is_down(*index);
}

void Holders::on_roster(const wire::Roster& roster, std::shared_ptr<const Ring> ring) {
  ring_ = std::move(ring);
  open_racks_ = ring_->open_racks();
  const bool has_new_partner =
      std::exchange(first_partner_, roster.first_partner) != roster.first_partner;
  for (HolderIndex index = 0; index < holders_.size(); ++index) follow_ring(index, has_new_partner);
  for (const Address& absent : ring_->absent()) index_of(absent);
  on_rack(kOwnNode, roster.rack);
}

void Holders::follow_ring(HolderIndex index, bool has_new_partner) {
  Holder& holder = holders_[index];
  const wire::RosterEntry* entry = ring_->find(holder.address);
  const bool was_listed = std::exchange(holder.listed, entry != nullptr);
  if (entry != nullptr) {
    if (has_new_partner) holder.partner = first_partner_;
    if (entry->is_unheard == 0) on_rack(index, entry->rack);
    return set_health(index, entry->health);
  }
  // A node that is no longer a member may be gone, or only retired.
  if (!was_listed || holder.is_absent()) return;
  holder.health = wire::Health::kUp;
  if (holder.relied_on) check(index);
}

// Only a holder's own answer says whether it has come back with its copies. A suspect may only be
// cut from its observers, so it has a tick to answer.
void Holders::set_health(HolderIndex index, wire::Health health) {
  Holder& holder = holders_[index];
  const wire::Health before = std::exchange(holder.health, health);
  if (before == health) return;
  const bool was_suspect = is_suspicion(before) && holder.down;
  const News earlier = holder.news;
  if (holder.is_absent()) {
    take_for_dead(index);
    holder.refused = holder.refused && !was_suspect;
    if (was_suspect) add_news(holder, News::kDown);  // What only it holds now counts as lost.
  } else if (was_suspect || before == wire::Health::kAbsent) {
    holder.relied_on ? check(index) : on_heard(index);
  } else if (health == wire::Health::kSilent && holder.guarded) {
    expect_prompt_answer(index);
    if (holder.late) expected_.insert(index);
  }
  if (!holder.relied_on) holder.news = earlier;  // No primary has been lost.
}

bool Holders::learn_rack(HolderIndex index) {
  if (!rack(index)) check(index);
  return rack(index).has_value();
}

void Holders::count_turn(HolderIndex from, HolderIndex to, std::uint64_t bytes) {
  if (from != to && (holders_[from].bytes_in_turn += bytes) >= kBytesInTurn) end_turn(from, to);
}

void Holders::end_turn(HolderIndex from, HolderIndex to) {
  const std::span<const Ring::Place> partners = ring_->partners_of(address(from));
  const auto found = std::ranges::find(
      partners, address(to), [this](Ring::Place at) { return ring_->members()[at].address; });
  if (found == partners.end()) return;
  holders_[from].partner = static_cast<std::uint32_t>(found - partners.begin()) + 1;
  holders_[from].bytes_in_turn = 0;
}

void Holders::on_heard(HolderIndex index) {
  Holder& holder = holders_[index];
  holder.probe_age = 0;
  holder.refused = false;
  if (!holder.probing) holder.last_probe = 0;  // The view may yet bring old news of its absence.
  expected_.erase(index);
  if (std::exchange(holder.late, false)) has_news_ = true;
  if (!std::exchange(holder.down, false)) return;
  --down_count_;
  has_news_ = true;
}

void Holders::on_probed(HolderIndex index, const wire::Probed& probed) {
  const bool is_alive = probed.is_alive != 0;
  if (!holders_[index].listed) {
    holders_[index].health = probed.is_absent != 0 ? wire::Health::kAbsent : wire::Health::kUp;
  }
  if (!std::exchange(holders_[index].probing, false)) return;
  ++holders_[index].answers;
  holders_[index].answering_for = is_alive ? 2 : 0;
  if (is_alive) return on_heard(index);
  if (!is_down(index)) holders_[index].refused = true;
  take_for_dead(index);
}

void Holders::on_link_lost(const Address& address) {
  const auto index = find(address);
  if (!index) return;
  if (holders_[*index].relied_on) return check(*index);
  disconnected_.insert(*index);
}

void Holders::check_the_disconnected() {
  for (const HolderIndex index : std::exchange(disconnected_, {})) check(index);
}

void Holders::on_restarted(const Address& address) {
  const auto index = find(address);
  if (!index) return;
  on_heard(*index);
  holders_[*index].shunned_for = holders_[*index].found_full = 0;
  add_news(holders_[*index], News::kRestarted);
}

void Holders::take_for_dead(HolderIndex index) {
  if (index == kOwnNode || std::exchange(holders_[index].down, true)) return;
  ++down_count_;
  holders_[index].down_for = holders_[index].disputed_for = 0;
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
  holders_[index].last_probe = ++probes_sent_;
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

// A suspect's second copies are replaced, and calls give it as long as a node that refuses a dial.
void Holders::tick() {
  for (const HolderIndex index : std::exchange(expected_, {})) {
    Holder& holder = holders_[index];
    if (holder.down) continue;
    holder.late = has_news_ = true;
    if (holder.health != wire::Health::kSilent || !holder.guarded) continue;
    holder.refused = true;
    take_for_dead(index);
  }
}

void Holders::check_the_dead() {
  for (HolderIndex index = 0; any_down() && index < holders_.size(); ++index) {
    if (is_down(index) && !holders_[index].is_absent()) check(index);
  }
}

bool Holders::confirm_the_dead(Serial first) {
  bool are_confirmed = true;
  for (HolderIndex index = 0; any_down() && index < holders_.size(); ++index) {
    const Holder& holder = holders_[index];
    if (!holder.down) continue;
    if (holder.is_absent() && !holder.probing && holder.last_probe < first) send_probe(index);
    are_confirmed = are_confirmed && holder.is_absent() && !holder.probing;
  }
  return are_confirmed;
}

void Holders::scout_beyond(HolderIndex failing) {
  if (holders_[failing].health != wire::Health::kUp) return;
  const std::size_t cut_off = std::ranges::count_if(holders_, [](const Holder& holder) {
    return holder.health == wire::Health::kUp && (holder.down || holder.probe_age > 0);
  });
  const std::size_t count = cut_off > 1 ? kMostScouted + cut_off : 2 * Ring::kPartners;
  for (const Address& next : ring_->line(address(failing), 0, count)) check(index_of(next));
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
    holders_[index].relied_on = holders_[index].wanted = holders_[index].probing = false;
    if (holders_[index].is_absent() && is_listed(index)) continue;
    if (is_down(index)) shun(index);
    on_heard(index);
  }
}

void Holders::beat(bool anything_to_guard) {
  idle_ = true;
  is_guarding_ = anything_to_guard;
  ++beats_;
  for (HolderIndex index = 0; index < holders_.size(); ++index) {
    Holder& holder = holders_[index];
    holder.probed = false;
    if (holder.down && ++holder.down_for < kBeatsToGiveUp) idle_ = false;
    if (!holder.down || !holder.listed || holder.is_absent()) {
      holder.disputed_for = 0;
    } else if (holder.disputed_for++ == kBeatsToGiveUp) {
      has_news_ = true;
    }
    if (holder.answering_for > 0) --holder.answering_for;
    if (!anything_to_guard && std::exchange(holder.guarded, false) && index != kOwnNode) {
      wire::append(outbox_, wire::Guard{route_to(index), 0});
    }
    // A running node answers within a timeout. So this owner's own node has been frozen, perhaps
    // for so long that the holder has dropped its copies as orphans.
    if (holder.probing && ++holder.probe_age == kBeatsInTimeout) doubt(index);
    if (holder.probing || holder.wanted || (holder.down && !holder.is_absent())) check(index);
    if (holder.shunned_for > 0 && --holder.shunned_for > 0) idle_ = false;
  }
}

}  // namespace plasmid
