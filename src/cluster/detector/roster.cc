#include "cluster/detector/roster.h"

#include <ranges>

#include "ownership/holder/shares.h"

namespace plasmid {

using membership::Member;
using membership::State;

namespace {

// Those in which most members are suspects, while few elsewhere are. Overload picks no rack.
Set<wire::Rack> failed_racks(std::span<const Member> members) {
  struct Count {
    std::size_t present = 0;
    std::size_t suspects = 0;
  };
  Count all;
  Map<wire::Rack, Count> racks;
  for (const Member& member : members) {
    if (member.is_absent()) continue;
    for (Count* count : {&all, &racks[member.record.rack]}) {
      ++count->present;
      if (member.state() == State::kSuspect) ++count->suspects;
    }
  }
  Set<wire::Rack> failed;
  for (const auto& [rack, count] : racks) {
    if (rack != wire::Rack{} && count.suspects > std::max<std::size_t>(count.present / 2, 2) &&
        4 * (all.suspects - count.suspects) < all.present - count.present) {
      failed.insert(rack);
    }
  }
  return failed;
}

wire::RosterEntry entry_for(const Member& member, bool is_excused) {
  using wire::Health;
  const Health suspect = is_excused ? Health::kSuspect : Health::kSilent;
  const Health health = member.is_absent()                   ? Health::kAbsent
                        : member.state() == State::kDraining ? Health::kDraining
                        : member.state() == State::kSuspect  ? suspect
                                                             : Health::kUp;
  return {member.record.address, member.record.rack, health, !member.is_heard_of()};
}

}  // namespace

Roster::Roster(const Context& context, Peers& peers)
    : context_(context),
      peers_(peers),
      membership_({.self = context.settings.self,
                   .incarnation = context.settings.incarnation,
                   .timeout = context.settings.timeout,
                   .rack = context.settings.rack,
                   .is_fixed = context.settings.has_fixed_roster,
                   .ended_lives = context.settings.ended_lives},
                  context.now, *this),
      shares_(std::make_unique<Shares>(context, peers, *this)) {
  if (context.settings.has_fixed_roster) membership_.expect(context.settings.roster);
  refresh();
}

Roster::~Roster() = default;

bool Roster::on_message(PeerId link, const wire::Message& message) {
  if (const auto ack = message.as<wire::HeartbeatAck>(); ack && !is_caller_link(link)) {
    const Time asked = std::clamp(Time(Duration(ack->sent)), Time(), context_.now);
    own_link_->on_heartbeat(peer_at(link), asked);
  }
  return membership_.on_message(view_link(link), message);
}

PeerId Roster::id_of(const membership::ViewLink& link) {
  const PeerId peer = peers_.id_of(link.peer);
  return link.is_dialed ? view_link_to(peer) : caller_link_from(peer);
}

Buffer& Roster::outbox(const membership::ViewLink& link) {
  return peers_.links().outbox(id_of(link));
}

bool Roster::is_absent(const Address& node) const {
  const Member* member = view().find(node);
  return member != nullptr && member->is_absent();
}

std::size_t Roster::others_staying(const Address& draining) const {
  return std::ranges::count_if(std::views::values(view().members()), [&](const Member& member) {
    return member.record.address != self() && member.record.address != draining &&
           !member.record.has(membership::Record::kDraining | membership::Record::kGone);
  });
}

// A refresh sorts all members, and each owner is then sent them. So a burst of changes in a large
// cluster shares one.
Roster::News Roster::flush(std::uint64_t free_bytes) {
  constexpr Duration kRestForMember = std::chrono::microseconds(50);
  membership_.set_draining(context_.draining);
  membership_.set_room(free_bytes);
  const Duration rest = membership_.is_large() ? kRestForMember * std::ssize(nodes_) : Duration();
  News news;
  for (const Address& address : membership_.flush()) {
    refresh_at_ = std::min(refresh_at_, refreshed_at_ + rest);
    const std::optional<PeerId> peer = peers_.find(address);
    if (peer && peer != kSelf) news.peers.push_back(*peer);
  }
  if (has_excused_any_ && !is_busy()) refresh_at_ = context_.now;
  unrefreshed_.insert(news.peers.begin(), news.peers.end());
  news.has_changed = refresh_at_ <= context_.now && refresh();
  return news;
}

void Roster::count_everyone() {
  const std::vector<Address> before = std::exchange(everyone_, {context_.settings.self});
  present_lives_ = 0;
  for (const auto& [address, member] : view().members()) {
    last_left_at_ = std::max(last_left_at_, member.handed_on_at);
    if (member.is_absent()) continue;
    if (address != context_.settings.self) everyone_.push_back(address);
    if (!member.is_heard_of() || context_.settings.has_fixed_roster) continue;
    const std::array life{member.hash, member.record.incarnation};
    present_lives_ ^= checksum_of(bytes_of(life));
  }
  std::ranges::sort(everyone_);
  if (!std::ranges::includes(before, everyone_)) grew_at_ = context_.now;
}

bool Roster::refresh() {
  count_everyone();
  refresh_at_ = kNever;
  refreshed_at_ = context_.now;
  ++version_;
  changed_.merge(std::exchange(unrefreshed_, {}));
  std::vector<Address> nodes;
  std::vector<Address> closed;
  std::vector<wire::RosterEntry> entries;
  const std::size_t were_gone = std::exchange(gone_, 0);
  const std::vector<Member> members = membership_.members();
  const Set<wire::Rack> failed = is_busy() ? failed_racks(members) : Set<wire::Rack>();
  has_excused_any_ = false;
  for (const Member& member : members) {
    if (member.state() == State::kGone) ++gone_;
    if (member.state() == State::kGone) continue;
    const bool is_excused =
        member.state() == State::kSuspect && is_busy() && !failed.contains(member.record.rack);
    has_excused_any_ = has_excused_any_ || is_excused;
    entries.push_back(
        entry_for(member, is_excused || membership_.says_it_is_slow(member.record.address)));
    (member.state() < State::kDraining ? nodes : closed).push_back(member.record.address);
  }
  nodes.insert(nodes.end(), closed.begin(), closed.end());
  Ring ring = Ring::of(std::move(entries));
  const bool has_changed =
      gone_ != were_gone || !std::ranges::equal(ring.members(), ring_.members());
  ring_ = std::move(ring);
  nodes_ = std::move(nodes);
  closed_ = closed.size();
  return has_changed;
}

}  // namespace plasmid
