// The half of the Keeper that has primaries made, and suggests which of them can go.
#include <ranges>
#include <tuple>

#include "datasets/keeper.h"

namespace plasmid::datasets {
namespace {

constexpr Beats kBetweenRepairTries = 10;
constexpr std::size_t kMostOrdersForNode = 8;
constexpr std::size_t kPolledForRack = 3;

}  // namespace

// A put's node is the keeper of its dataset until the put is over.
bool Keeper::is_putting() const {
  const auto self = members_.find(site_.self());
  return self != members_.end() && self->second.status.role == Role::kPutting;
}

bool Keeper::is_leaving() const {
  const auto self = members_.find(site_.self());
  return self != members_.end() && self->second.status.is_leaving != 0;
}

bool Keeper::is_lately_ordered(const Address& node) const {
  const auto order = orders_.find(node);
  return order != orders_.end() && order->second.declined == ErrorCode{} && order->second.given &&
         site_.beats() - *order->second.given < kAnswerWithin;
}

// A status may have crossed an order, and is then no sign that the node has missed the order.
bool Keeper::is_to_be_primary(const Address& node, const Member& member) const {
  if (!member.status.is_primary()) return is_lately_ordered(node);
  return member.status.role != Role::kProvisional || is_putting();
}

// A drain must not leave a dataset to a node on which readers do not look for it.
bool Keeper::counts(const Address& node, const Member& member) const {
  return is_to_be_primary(node, member) && member.status.is_draining == 0 &&
         (!site_.is_draining() || site_.is_member(node));
}

bool Keeper::has_waited_for_room(const Member& member) const {
  const Settings& settings = site_.settings();
  const Beats longest =
      std::min(settings.full_timeout / 8, settings.timeout / 2) / site_.beat_length();
  return member.status.stage == Status::Stage::kWaitingForRoom &&
         site_.beats() - member.waiting_since >= std::max(longest, kAskEvery);
}

Room Keeper::room_of(const Address& node, const Member& member) const {
  const auto order = orders_.find(node);
  return std::max(member.status.room, order == orders_.end() ? Room::kAmple : order->second.room);
}

// Other keepers may have filled the node since it answered, so an order takes no worse room than
// the node was chosen with.
void Keeper::send_order(const Address& node, bool is_provisional) {
  wire::KeepDataset order{key_, need_, static_cast<std::uint8_t>(is_provisional)};
  if (const auto member = members_.find(node); member != members_.end()) {
    order.worst_room = room_of(node, member->second);
  }
  site_.send(node, order);
}

void Keeper::on_decline(const Address& from, Room room) {
  const auto order = orders_.find(from);
  if (order == orders_.end()) return;
  retry_at_ = 0;
  order->second.room = room;
  order->second.given.reset();
  if (room == Room::kTight || room == Room::kBusy)
    return;  // It is asked again if no node has more.
  order->second.declined =
      room == Room::kAmple ? ErrorCode::kNodeUnreachable : ErrorCode::kStoreFull;
  order->second.is_passed_over = true;
}

// Only a node's own word makes it one of `primaries_`, which a put waits for.
void Keeper::count_primaries() {
  std::size_t counted = 0;
  std::size_t waiting_for_room = 0;
  std::size_t whole = 0;
  std::vector<Address> sound;
  bool is_count_asked = false;
  bool has_surplus = false;
  has_whole_primary_ = false;
  for (const auto& [node, member] : members_) {
    const Status& status = member.status;
    is_count_asked = is_count_asked || status.asks == Status::Asks::kCount;
    if (member.is_whole() && status.is_primary()) has_whole_primary_ = true;
    if (!counts(node, member)) {
      has_surplus = has_surplus || status.is_leaving != 0 || is_to_be_primary(node, member);
    } else if (has_waited_for_room(member)) {
      ++waiting_for_room;
      orders_[node].is_passed_over = true;
    } else {
      ++counted;
      if (!member.is_whole() || !status.is_primary()) continue;
      ++whole;
      if (status.role != Role::kProvisional) sound.push_back(node);
    }
  }
  primaries_ = static_cast<std::uint32_t>(sound.size());
  last_to_retain_ = find_last_to_retain();
  is_changing_primaries_ =
      has_surplus || primaries_ != key_.copies || counted + waiting_for_room != key_.copies;
  if (counted >= key_.copies || !is_count_asked) turn_.unlink();
  if (counted < key_.copies) {
    if (is_count_asked) add_primaries(key_.copies - counted, waiting_for_room);
    // Nothing is about to happen while it waits for its next try.
    const bool is_resting = retry_at_ > site_.beats() + 1 || turn_.is_linked();
    if (is_resting && counted == whole) is_changing_primaries_ = false;
  } else if (primaries_ >= key_.copies) {
    orders_.clear();
    short_since_.reset();
    stuck_ = {};
    if (is_count_asked) spread(racks_of(sound));
    if (is_changing_primaries_) release_surplus(std::move(sound));
  } else if (whole >= key_.copies) {
    make_final();
  }
}

// Until now, the death of the put's node would have left nothing behind.
void Keeper::make_final() {
  for (auto& [node, member] : members_) {
    if (member.status.role != Role::kProvisional || !member.is_whole()) continue;
    if (!std::exchange(member.is_told_to_stay, true)) send_order(node, false);
  }
}

// Retained copies stand in for primaries, so `copies` of them are enough. Only a node's own word
// makes it one of those. And it relieves only nodes that rank after it, so that two keepers with
// old news cannot each let a copy go in favour of the other.
std::optional<Rank> Keeper::find_last_to_retain() const {
  std::vector<Rank> ranks;
  for (const auto& [node, member] : members_) {
    const Status& status = member.status;
    if (status.role == Role::kRetained && status.is_draining == 0 && site_.is_member(node)) {
      ranks.push_back(rank_of(key_, node));
    }
  }
  if (ranks.size() < key_.copies) return std::nullopt;
  std::ranges::sort(ranks);
  return ranks[key_.copies - 1];
}

bool Keeper::must_retain(const Address& node) const {
  if (key_.is_path() || has_whole_primary_) return false;
  return !last_to_retain_ || rank_of(key_, node) <= *last_to_retain_;
}

// Those for whose sake must_retain() would let the copy go.
bool Keeper::can_clear(const Address& holder, const Member& member, const Address& doubter) const {
  if (member.status.role == Role::kRetained) return rank_of(key_, holder) < rank_of(key_, doubter);
  return member.is_whole() && member.status.is_primary();
}

// Any other word from a holder may have been on its way since before the loss.
bool Keeper::is_cleared(const Address& doubter) const {
  const Serial began = members_.at(doubter).doubt_began;
  return std::ranges::any_of(members_, [&](const auto& entry) {
    const auto& [node, member] = entry;
    return member.answered > began && can_clear(node, member, doubter);
  });
}

void Keeper::poll_to_clear(const Address& doubter) {
  if (is_cleared(doubter)) return;
  for (const auto& [node, member] : members_) {
    if (can_clear(node, member, doubter)) poll(node);
  }
}

bool Keeper::has_census_for_repair() {
  if (!short_since_) {
    short_since_ = site_.beats();
    if (census_ && census_->is_over()) census_.reset();  // It is from before the shortage.
  }
  if (site_.beats() < retry_at_) return false;
  const bool may_begin = census_ || is_putting() ||
                         site_.census_turns().take(turn_, is_leaving(), site_.members().size());
  return may_begin && has_census(true);
}

// Busy nodes come last, whatever their racks. Before them come those that have missed an order,
// and before those the ones whose room is tight. Among the rest, cached copies come first, since
// promoting one moves nothing.
std::vector<Address> Keeper::find_candidates() const {
  using Preference = std::tuple<std::size_t, Room, bool>;
  std::vector<std::pair<Preference, Rank>> preferences;
  std::set<wire::Rack> used;
  const auto times_ordered = [&](const Address& node) -> std::size_t {
    const auto order = orders_.find(node);
    if (order == orders_.end()) return 0;
    return order->second.declined == ErrorCode{} ? order->second.times : kMostOrdersForNode;
  };
  for (const auto& [node, member] : members_) {
    const Status& status = member.status;
    if (counts(node, member) && !has_waited_for_room(member)) used.insert(status.rack);
    const Room room = room_of(node, member);
    if (!is_to_be_primary(node, member) && status.is_draining == 0 && room <= Room::kBusy &&
        site_.is_member(node) && times_ordered(node) < kMostOrdersForNode) {
      preferences.emplace_back(Preference{times_ordered(node), room, !member.is_whole()},
                               rank_of(key_, node));
    }
  }
  std::ranges::sort(preferences);
  std::vector<Address> able;
  std::vector<Address> busy;
  for (const auto& [preference, rank] : preferences) {
    (std::get<Room>(preference) == Room::kBusy ? busy : able).push_back(rank.second);
  }
  put_new_racks_first(able, used);
  put_new_racks_first(busy, std::move(used));
  able.insert(able.end(), busy.begin(), busy.end());
  return able;
}

// As many more nodes are tried as have been passed over. So a cluster in which none has room costs
// little more than one --full-timeout, and one in which none can fetch costs a few fetches.
void Keeper::add_primaries(std::size_t count, std::size_t waiting_for_room) {
  if (!has_census_for_repair()) return;
  const std::vector<Address> able = find_candidates();
  const auto passed_over = static_cast<std::size_t>(
      std::ranges::count_if(std::views::values(orders_), &Order::is_passed_over));
  for (const Address& node : able | std::views::take(std::max(count, passed_over))) {
    Order& order = orders_[node];
    order.given = site_.beats();
    ++order.times;
    send_order(node, is_putting());
  }
  if (able.size() >= count) return;
  if (able.size() + waiting_for_room >= count) {
    retry_at_ = site_.beats() + kAnswerWithin;
  } else if (census_->is_complete() || site_.beats() - *short_since_ >= site_.patience()) {
    give_up_for_now();
  }
}

void Keeper::give_up_for_now() {
  const auto is_full = [](const Member& member) {
    return member.status.room > Room::kTight && member.status.is_draining == 0;
  };
  const auto was_full = [](const Order& order) { return order.declined == ErrorCode::kStoreFull; };
  const bool are_some_full = std::ranges::any_of(std::views::values(members_), is_full) ||
                             std::ranges::any_of(std::views::values(orders_), was_full);
  stuck_ = are_some_full ? ErrorCode::kStoreFull : ErrorCode::kNodeUnreachable;
  retry_at_ = site_.beats() + kBetweenRepairTries;
  orders_.clear();
}

// The first node of each rack that is not `used` moves to the front.
void Keeper::put_new_racks_first(std::vector<Address>& nodes, std::set<wire::Rack> used) const {
  auto front = nodes.begin();
  for (auto node = nodes.begin(); node != nodes.end(); ++node) {
    if (used.insert(members_.at(*node).status.rack).second) std::rotate(front++, node, node + 1);
  }
}

std::set<wire::Rack> Keeper::racks_of(const std::vector<Address>& nodes) const {
  std::set<wire::Rack> racks;
  for (const Address& node : nodes) racks.insert(members_.at(node).status.rack);
  return racks;
}

bool Keeper::would_spread(const Member& member, const std::set<wire::Rack>& used) const {
  return used.size() < key_.copies && !used.contains(member.status.rack);
}

bool Keeper::is_spreading(const Address& node, const Member& member,
                          const std::set<wire::Rack>& used) const {
  return would_spread(member, used) && counts(node, member) && !has_waited_for_room(member);
}

// Primaries share a rack if the others were silent, full or draining when they were made. So one
// more is ordered in another rack, and release_surplus() then lets one of those go. A census for
// that would hold up repairs, and would never end in a cluster with fewer racks than copies.
void Keeper::spread(const std::set<wire::Rack>& used) {
  const bool has_label = site_.settings().rack != wire::Rack{};
  if (!has_label || used.size() >= key_.copies || is_putting() || site_.is_draining()) return;
  const auto is_under_way = [&](const auto& at) { return is_spreading(at.first, at.second, used); };
  if (site_.beats() < spread_at_ || std::ranges::any_of(members_, is_under_way)) return;
  for (const auto& [node, member] : members_) {
    const Status& status = member.status;
    if (!would_spread(member, used) || !is_fresh(member) || status.is_primary() ||
        status.is_draining != 0 || status.room > Room::kTight || !site_.is_member(node)) {
      continue;
    }
    spread_at_ = site_.beats() + kBetweenRepairTries;
    return site_.send(node, wire::KeepDataset{key_, need_, 0, Room::kTight});
  }
  if (site_.beats() >= poll_racks_at_) poll_other_racks(used);
}

// The nodes take turns, since some may be dead or full.
void Keeper::poll_other_racks(const std::set<wire::Rack>& used) {
  poll_racks_at_ = site_.beats() + kBetweenRepairTries;
  for (const Address& node : site_.take_members_of_unknown_rack()) poll(node);
  const std::vector<Address> others = ranked(key_, site_.members_outside(used));
  for (std::size_t left = std::min(kPolledForRack, others.size()); left > 0; --left) {
    poll(others[racks_polled_++ % others.size()]);
  }
}

// Keepers that know of the same primaries choose the same ones to stay.
void Keeper::release_surplus(std::vector<Address> sound) {
  std::erase_if(sound, [&](const Address& node) { return !is_fresh(members_.at(node)); });
  if (sound.size() < key_.copies) return;
  sound = ranked(key_, std::move(sound));
  put_new_racks_first(sound, {});
  sound.resize(key_.copies);
  const std::set<wire::Rack> used = racks_of(sound);
  for (auto& [node, member] : members_) {
    const bool is_concerned = member.status.is_primary() || member.status.is_leaving != 0;
    if (!is_concerned || !is_fresh(member) || std::ranges::count(sound, node) > 0) continue;
    if (!member.is_whole() && is_spreading(node, member, used)) continue;
    if (member.witnesses == sound && site_.beats() - member.released < kAskEvery) continue;
    member.witnesses = sound;
    member.released = site_.beats();
    const bool gives_up_a_rack = would_spread(member, used);
    site_.send(node, wire::ReleaseDataset{key_, gives_up_a_rack ? 1U : 0U}, sound);
  }
}

}  // namespace plasmid::datasets
