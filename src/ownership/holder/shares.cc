#include "ownership/holder/shares.h"

#include <algorithm>
#include <array>

#include "wire/job_messages.h"

namespace plasmid {

Share& Shares::learn(const wire::Route& route) {
  if (Share* known = find(route.owner)) {
    known->idle_rounds = 0;
    if (wire::is_stand_in(known->owner_node) && !wire::is_stand_in(route.node)) {
      known->owner_node = route.node;
      ++stranger_changes_;
    }
    return *known;
  }
  changed_.push_back(route.owner);
  const Address founder = resolve(route.node);
  if (wire::is_stand_in(founder)) made_up_.push_back(route.owner);
  return find_or_make(shares_, route.owner, route.owner, founder);
}

std::optional<OwnerId> Shares::take_ended(const Store& store) {
  constexpr std::size_t kMost = 128;
  while (ended_.size() > kMost) {
    const Share* share = find(ended_.front());
    ended_.pop_front();
    if (share == nullptr || !share->has_ended) continue;
    if (!store.holds_any_of(share->id)) return share->id;
    ended_.push_back(share->id);
    break;
  }
  return std::nullopt;
}

std::optional<OwnerId> Shares::take_made_up() {
  constexpr std::size_t kMost = 128;
  while (made_up_.size() > kMost) {
    const Share* share = find(made_up_.front());
    made_up_.pop_front();
    if (share != nullptr && (share->is_unknown || wire::is_stand_in(share->owner_node)))
      return share->id;
  }
  return std::nullopt;
}

Address Shares::resolve(const Address& node) const {
  if (!wire::is_stand_in(node)) return node;
  const std::uint32_t digest = wire::digest_of(node);
  if (wire::digest_of(context_.settings.self) == digest) return context_.settings.self;
  for (const auto& [address, member] : roster_.view().members()) {
    if (wire::digest_of(address) == digest) return address;
  }
  return node;
}

Ref Shares::ref_of(const Copy& copy) const {
  const Address& owner_node = shares_.at(copy.id.owner)->owner_node;
  return {copy.id, copy.size, copy.checksum, owner_node, context_.settings.self, RefKind::kOfJob};
}

bool Shares::is_absent(const Address& node) const {
  if (node == context_.settings.self) return false;
  if (wire::is_stand_in(node)) return true;
  return roster_.view().find(node) != nullptr ? roster_.is_absent(node)
                                              : unreachable_.contains(node);
}

bool Shares::is_silent(const Address& node) const {
  const wire::RosterEntry* entry = roster_.ring().find(node);
  if (entry == nullptr || entry->health != wire::Health::kSilent) return false;
  const membership::Member* member = roster_.view().find(node);
  return node != context_.settings.self && member != nullptr && member->lingers;
}

void Shares::set_unreachable(PeerId stranger, bool is_unreachable) {
  if (!is_unreachable && unreachable_.empty()) return;
  const Address& address = peers_.address(stranger);
  if (!is_unreachable) {
    stranger_changes_ += unreachable_.erase(address);
  } else if (roster_.view().find(address) == nullptr && unreachable_.insert(address).second) {
    ++stranger_changes_;
  }
}

PeerId Shares::steward_of(OwnerId id) {
  Share& share = *shares_.at(id);
  if (std::exchange(share.ranked_at, version()) != version()) {
    share.owner_node = resolve(share.owner_node);
    share.steward = steward_at(share.owner_node);
  }
  return share.steward == share.unreached ? kSelf : share.steward;
}

PeerId Shares::steward_at(const Address& owner_node) {
  constexpr std::size_t kMostHeirs = 4096;
  if (!is_absent(owner_node) && !is_silent(owner_node)) return peers_.id_of(owner_node);
  if (std::exchange(heirs_version_, version()) != version() || heirs_.size() > kMostHeirs)
    heirs_ = {};
  const auto [heir, is_new] = heirs_.try_emplace(owner_node);
  if (is_new) heir->second = ranking_of(owner_node).front();
  return heir->second;
}

// They are ranked by rendezvous hashing, so a change of one member moves only its own shares.
std::vector<PeerId> Shares::ranking_of(const Address& owner_node) {
  std::size_t count = 4;
  std::vector<PeerId> nodes;
  if (!is_absent(owner_node) && !is_silent(owner_node)) nodes.push_back(peers_.id_of(owner_node));
  const std::uint64_t owner_hash = wire::digest_of(owner_node);
  std::vector<std::pair<std::uint64_t, const Address*>> ranked;
  for (const Address& node : roster_.nodes().first(roster_.nodes().size() - roster_.closed())) {
    const std::array<std::uint64_t, 2> pair{owner_hash, hash_value(node)};
    if (node == owner_node) {
      count -= nodes.size();
    } else if (!is_silent(node)) {
      ranked.emplace_back(checksum_of(bytes_of(pair)), &node);
    }
  }
  const auto first = std::span(ranked).first(std::min(count, ranked.size()));
  std::ranges::partial_sort(ranked, ranked.begin() + std::ssize(first));
  for (const auto& [rank, node] : first) nodes.push_back(peers_.id_of(*node));
  if (nodes.empty()) nodes.push_back(kSelf);
  return nodes;
}

bool Shares::was_away(const Address& node) const {
  const membership::Member* member = roster_.view().find(node);
  return member != nullptr && member->is_heard_of() &&
         (member->is_absent() || member->returned_at >= settled_before());
}

bool Shares::is_current(const Copy& copy) const {
  const Time lapsed_at = roster_.membership().lapsed_at();
  return copy.live_at() > lapsed_at ||
         (!lacks_frees_ && std::max(lapsed_at, doubted_at_) < settled_before());
}

bool Shares::may_show(const ObjectId& id, const Copy& copy) const {
  if (is_freed(id)) return false;
  return is_current(copy) ||
         (is_out_of_touch() &&
          roster_.membership().woke_at() <= context_.now - context_.length_of(kAskAfter - 1));
}

void Shares::note_piece(OwnerId owner, Copy& copy, PeerId from, Time vouched) {
  if (is_share(owner) && (vouched == Time::min() || was_away(peers_.address(from)))) {
    doubted_at_ = context_.now;
  } else {
    copy.mark_live_at(vouched);
  }
}

bool Shares::note_change(const ObjectId& id, bool is_put) {
  Share* share = find(id.owner);
  if (share == nullptr) return false;
  if (share->changes.empty()) changed_.push_back(id.owner);
  share->changes.push_back({id.number & (UINT64_MAX >> 1), is_put});
  return true;
}

void Shares::await_commit(const ObjectId& id) {
  Share* share = find(id.owner);
  if (share == nullptr || share->owner_node == context_.settings.self) return;
  share->provisional.insert(id.number);
}

// Only heirs need hear of it.
void Shares::commit(const ObjectId& id) {
  Share* share = find(id.owner);
  if (share == nullptr || share->provisional.erase(id.number) == 0) return;
  if (share->provisional.empty()) share->provisional = Set<std::uint64_t>();
  note_change(id, true);
}

bool Shares::note_damage(const ObjectId& id) {
  if (Share* share = find(id.owner)) share->damaged.insert(id.number);
  return note_change(id);
}

// A peer may forget a share of which it has no copy, so a description counts only for a while.
void Shares::describe_to(PeerId peer, const Share& share) {
  constexpr std::size_t kMost = 16'384;
  if (context_.now >= describe_again_at_ ||
      described_.size() > kMost + (shares_.size() * roster_.nodes().size())) {
    described_ = {};
    describe_again_at_ = context_.now + context_.settings.timeout;
  }
  if (!share.is_described()) return;
  const std::uint64_t opening = share.opened_at.revision;
  const auto [told, is_new] = described_.try_emplace({peer, share.id}, opening);
  if (!is_new && std::exchange(told->second, opening) == opening) return;
  if (share.has_ended) return send_description(peer, share);
  peers_.send_with_next(peer, wire::Describe{share.route(), share.job, share.opened_at});
}

// A description alone would tell of an ended job as of a living one.
void Shares::send_description(PeerId peer, const Share& share) {
  if (share.has_ended) return peers_.send(peer, wire::Ended{0, {}, share.id, share.ended_for});
  peers_.send(peer, wire::Describe{share.route(), share.job, share.opened_at});
}

}  // namespace plasmid
