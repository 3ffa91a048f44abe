#include "node/peers/member_list.h"

#include <algorithm>
#include <set>

#include "node/log.h"
#include "wire/repair_messages.h"

namespace plasmid {
namespace {

wire::Standing standing_of(const membership::Member* member) {
  if (member == nullptr) return wire::Standing::kDown;
  switch (member->state()) {
    case membership::State::kDraining:
      return wire::Standing::kDraining;
    case membership::State::kDown:
      return wire::Standing::kDown;
    case membership::State::kGone:
      return wire::Standing::kGone;
    default:
      return wire::Standing::kUp;
  }
}

}  // namespace

MemberList::MemberList(status::Member self, std::vector<status::Member> peers, const Core& core)
    : self_(std::move(self)),
      peers_(std::move(peers)),
      core_(core),
      has_joined_(std::ranges::none_of(peers_, [this](const status::Member& peer) {
        return peer.is_seed && peer.address != self_.address;
      })) {}

void MemberList::set_peers(std::vector<status::Member> peers) {
  peers_ = std::move(peers);
  invalidate();
}

void MemberList::notice_join(Time now, bool was_dialed) {
  if (was_dialed) expects_dial_by_ = kNever;
  if (now >= expects_dial_by_) {
    expects_dial_by_ = kNever;
    log::warn("name_unreached",
              "no member has reached this node by its name, which a firewall may block or another "
              "node may have; check --listen and --advertise",
              {{"node", self_.name}});
  }
  if (has_joined_) return;
  const auto& members = core_.membership().view().members();
  has_joined_ = std::ranges::any_of(members, [this](const auto& each) {
    return each.first != self_.address && each.second.is_heard_of();
  });
  if (!has_joined_) return;
  invalidate();
  expects_dial_by_ = now + (2 * core_.context().settings.timeout);
  log::info("joined", "the node has found the cluster",
            {{"members", std::to_string(core_.membership().members().size())}});
}

std::optional<std::set<Address>> MemberList::take_missing_hosts() {
  if (std::exchange(missing_version_, core_.roster_version()) == core_.roster_version())
    return std::nullopt;
  std::set<Address> missing;
  for (const status::Member& peer : peers_) {
    if (!peer.address) continue;
    const membership::Member* member = core_.membership().view().find(*peer.address);
    if ((member == nullptr || member->is_absent()) && peer.name != peer.address->to_string())
      missing.insert(*peer.address);
  }
  return missing;
}

std::optional<std::vector<status::Member>> MemberList::take_if_changed() {
  const std::size_t awaited = core_.membership().awaited_acquaintances().size();
  if (std::exchange(acquaintances_, awaited) != awaited) invalidate();
  if (std::exchange(version_, core_.roster_version()) == version_) return std::nullopt;
  return list();
}

// Until the node has joined, its seeds and acquaintances are all that it knows, and show as down.
std::vector<status::Member> MemberList::list() const {
  const membership::View& view = core_.membership().view();
  std::vector<status::Member> members;
  std::set<Address> named;
  const auto add = [&](status::Member member) {
    if (member.address && !named.insert(*member.address).second) return;
    member.standing = standing_of(member.address ? view.find(*member.address) : nullptr);
    members.push_back(std::move(member));
  };
  for (const status::Member& peer : peers_) {
    if (!peer.is_seed || (!has_joined_ && peer.address != self_.address)) add(peer);
  }
  const bool is_guest = !peers_.empty() && std::ranges::none_of(peers_, &status::Member::is_seed);
  for (const membership::Member& member : core_.membership().members()) {
    const Address& address = member.record.address;
    if (address == self_.address) {
      if (!is_guest) add(self_);
    } else if (member.state() != membership::State::kGone || members.size() < wire::kMostCopies) {
      // The gone count towards the copies that a put may ask for: it then fails for lack of nodes,
      // and not as a mistake.
      add({.name = address.to_string(), .address = address, .is_expected = false});
    }
  }
  if (members.empty()) add(self_);
  for (const Address& address : core_.membership().awaited_acquaintances())
    add({.name = address.to_string(), .address = address, .is_expected = false});
  return members;
}

std::string MemberList::for_workers(std::span<const status::Member> members) const {
  std::string text = self_.name + '\n';
  for (const status::Member& member : members) {
    text += static_cast<char>(member.standing) + member.name + '\t' +
            (member.address ? member.address->to_string() : "") + '\n';
  }
  return text;
}

}  // namespace plasmid
