#include "datasets/core/site.h"

namespace plasmid::datasets {

void Site::take_roster() {
  const std::span<const Address> roster = core_.transfer().roster().nodes();
  members_.assign(roster.begin(), roster.end());
  members_.push_back(self());
  std::ranges::sort(members_);
  members_.erase(std::unique(members_.begin(), members_.end()), members_.end());
}

std::vector<Address> Site::keepers() const {
  std::vector<Address> keepers = members_;
  std::erase_if(keepers, [this](const Address& node) { return is_absent(node); });
  return keepers;
}

}  // namespace plasmid::datasets
