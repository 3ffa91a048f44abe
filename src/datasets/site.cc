#include "datasets/site.h"

#include <fmt/core.h>

#include <iterator>

namespace plasmid::datasets {

std::vector<Address> Site::take_roster() {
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
    if (is_member(node)) continue;
    former_members_.try_emplace(node);
    racks_.erase(node);
  }
  std::erase_if(former_members_, [&](const auto& former) { return is_gone(former.first); });
  std::vector<Address> added;
  std::ranges::set_difference(members_, before, std::back_inserter(added));
  for (const Address& node : added) former_members_.erase(node);
  return added;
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

bool Site::has_found_dead_link() {
  Peers& peers = core_.transfer().peers();
  const auto is_dead = [&](const Address& node) {
    return peers.links().is_unacknowledged(peers.id_of(node));
  };
  const bool is_due = std::exchange(links_checked_at_, beats_) != beats_;
  if (is_due && std::ranges::any_of(members_, is_dead)) dead_link_until_ = beats_ + kAnswerWithin;
  return beats_ < dead_link_until_;
}

std::string Site::note_on_misfit() const {
  Transfer& transfer = core_.transfer();
  for (const Address& node : members_) {
    const Failure why =
        transfer.detector().blame(ErrorCode::kNodeUnreachable, transfer.peers().id_of(node));
    if (!why.is_silence()) return fmt::format("; of {}: {}", node.to_string(), explain(why.cause));
  }
  return {};
}

void Site::note_rack(const Address& node, wire::Rack rack) {
  if (is_member(node)) racks_[node] = rack;
}

std::vector<Address> Site::members_outside(const std::set<wire::Rack>& racks) const {
  std::vector<Address> outside;
  for (const auto& [node, rack] : racks_) {
    if (!racks.contains(rack)) outside.push_back(node);
  }
  return outside;
}

std::vector<Address> Site::take_members_of_unknown_rack() {
  std::vector<Address> unknown;
  if (beats_ < ask_for_racks_at_) return unknown;
  ask_for_racks_at_ = beats_ + (2 * kAnswerWithin);
  std::ranges::copy_if(members_, std::back_inserter(unknown),
                       [this](const Address& node) { return !racks_.contains(node); });
  return unknown;
}

}  // namespace plasmid::datasets
