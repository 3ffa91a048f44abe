#include "datasets/core/site.h"

namespace plasmid::datasets {

void Site::take_roster() {
  const std::span<const Address> roster = core_.transfer().roster().nodes();
  const std::vector<Address> before = std::exchange(members_, {roster.begin(), roster.end()});
  const auto is_gone = [this](const Address& node) {
    const membership::Member* member = core_.membership().view().find(node);
    return member != nullptr && member->state() == membership::State::kGone;
  };
  std::erase_if(members_, is_gone);
  members_.push_back(self());
  std::ranges::sort(members_);
  members_.erase(std::unique(members_.begin(), members_.end()), members_.end());
  for (const Address& node : before) {
    if (!is_member(node)) former_members_.try_emplace(node);
  }
  std::erase_if(former_members_, [&](const auto& former) {
    return is_gone(former.first) || is_member(former.first);
  });
}

std::vector<Address> Site::keepers() const {
  std::vector<Address> keepers = members_;
  std::erase_if(keepers, [this](const Address& node) { return is_absent(node); });
  return keepers;
}

std::vector<Address> Site::whom_to_ask() {
  std::vector<Address> all = members_;
  for (auto& [node, asked] : former_members_) {
    asked = asked.value_or(beats_);
    if (beats_ - *asked <= patience()) all.push_back(node);
  }
  return all;
}

void Site::on_heard(const Address& node) {
  if (const auto former = former_members_.find(node); former != former_members_.end()) {
    former->second.reset();
  }
}

}  // namespace plasmid::datasets
