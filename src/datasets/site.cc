#include "datasets/site.h"

#include <iterator>

namespace plasmid::datasets {

std::vector<Address> Site::take_roster() {
  const std::vector<Address> before = std::exchange(members_, core_.context().roster);
  members_.push_back(self());
  std::ranges::sort(members_);
  members_.erase(std::unique(members_.begin(), members_.end()), members_.end());
  for (const Address& node : before) {
    if (!is_member(node)) former_members_.try_emplace(node);
  }
  std::vector<Address> added;
  std::ranges::set_difference(members_, before, std::back_inserter(added));
  for (const Address& node : added) former_members_.erase(node);
  return added;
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
