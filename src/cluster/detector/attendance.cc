#include "cluster/detector/attendance.h"

#include <algorithm>

namespace plasmid {

bool Attendance::on_refused(const Address& node) {
  const membership::Member* member = roster_.view().find(node);
  if (member != nullptr && member->is_heard_of()) return member->is_absent();
  vacant_.insert(node);
  return true;
}

// The view can be a moment ahead of the roster, and it is the view that says who is silent.
std::vector<Address> Attendance::unheard() const {
  std::vector<Address> nodes;
  for (const auto& [address, member] : roster_.view().members()) {
    if (member.may_answer() || address == roster_.self()) nodes.push_back(address);
  }
  std::ranges::sort(nodes);
  std::erase_if(nodes, [this](const Address& node) {
    const auto answer = answers_.find(node);
    if (answer != answers_.end()) return answer->second == roster_.lives();
    return vacant_.contains(node) && !roster_.view().find(node)->is_heard_of();
  });
  return nodes;
}

bool Attendance::is_worth_waiting(std::span<const Address> missing, Ticks waited) const {
  if (missing.empty()) return roster_.awaits_audit();
  return std::ranges::any_of(
      missing, [&](const Address& node) { return waited < kAskAfter || !roster_.is_absent(node); });
}

wire::Gap Attendance::gap(std::vector<Address> missing) const {
  constexpr std::size_t kRoomForNames = 700;
  if (missing.empty() && roster_.membership().is_caught_up()) return {};
  if (!roster_.membership().is_caught_up()) std::erase(missing, roster_.self());
  std::ranges::sort(missing);
  missing.erase(std::ranges::unique(missing).begin(), missing.end());
  std::string text = "the list may be incomplete";
  std::size_t named = 0;
  for (; named < missing.size() && text.size() < kRoomForNames; ++named)
    text += (named == 0 ? " without " : ", ") + missing[named].to_string();
  if (named < missing.size()) text += " and " + std::to_string(missing.size() - named) + " more";
  text += roster_.membership().is_caught_up()
              ? "; try again, or `plasmid remove` the nodes that will not return"
              : ": " + roster_.membership().not_caught_up().message;
  return wire::Gap::saying(text);
}

}  // namespace plasmid
