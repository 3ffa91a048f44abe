// The view of the cluster as people know it: by the names in --peers and in that order, and then
// the members that have joined, by address.
#pragma once

#include <optional>
#include <set>
#include <string>
#include <vector>

#include "core/core.h"
#include "node/status/survey.h"

namespace plasmid {

class MemberList {
 public:
  // `core` is not used before the first event.
  MemberList(status::Member self, std::vector<status::Member> peers, const Core& core);

  void set_peers(std::vector<status::Member> peers);
  std::span<const status::Member> peers() const { return peers_; }
  // For a change that the Core has yet to count.
  void invalidate() { version_.reset(); }
  // Nothing if they are as at the last call. The list may have members that are gone.
  std::optional<std::vector<status::Member>> take_if_changed();
  // As in wire::Welcome.
  std::string for_workers(std::span<const status::Member> members) const;

  // Logs the join, and if no observer then dials this node. To be called at each flush.
  void notice_join(Time now, bool was_dialed);
  // The addresses, of those given by a host's name, at which no member is up. Nothing if the view
  // is as at the last call.
  std::optional<std::set<Address>> take_missing_hosts();

 private:
  std::vector<status::Member> list() const;

  const status::Member self_;
  std::vector<status::Member> peers_;  // With the seeds.
  const Core& core_;
  std::size_t acquaintances_ = 0;  // In the last list.
  bool has_joined_;                // It has heard of another member, or was given none to join.
  std::uint64_t missing_version_ = 0;
  Time expects_dial_by_ = kNever;
  std::optional<std::uint64_t> version_;  // Of the Core's roster, at the last list.
};

}  // namespace plasmid
