#include "node/peers/member_list.h"

#include "catalog/enrolment.h"
#include "wire/repair_messages.h"

namespace plasmid {
namespace {

wire::Standing standing_of(const membership::Member& member) {
  if (member.is_retired()) return wire::Standing::kGone;
  switch (member.state()) {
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

std::optional<std::vector<status::Member>> MemberList::take_if_changed() {
  if (std::exchange(version_, core_.roster_version()) == version_) return std::nullopt;
  const membership::Membership& membership = core_.membership();
  std::vector<status::Member> members;
  std::size_t gone = 0;
  const auto add = [&](const membership::Member& member) {
    const Address& address = member.record.address;
    const wire::Standing standing = standing_of(member);
    // The gone count towards the copies that a put may ask for: it then fails for lack of nodes,
    // and not as a mistake.
    if (standing == wire::Standing::kGone && ++gone > wire::kMostCopies) return;
    const bool is_self = address == self_.address;
    members.push_back({is_self ? self_.name : core_.enrolment().name_of(address), address,
                       is_self && member.is_absent() ? wire::Standing::kUp : standing});
  };
  std::ranges::for_each(membership.members(), add);
  std::ranges::for_each(std::views::values(membership.view().retired()), add);
  if (std::ranges::count(members, self_.address, &status::Member::address) == 0)
    members.push_back(self_);
  if (!membership.has_joined()) members.front().standing = wire::Standing::kJoining;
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
