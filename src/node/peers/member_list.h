// The view of the cluster as people know it: by the members' own names, in order of address.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "core/core.h"
#include "node/status/survey.h"

namespace plasmid {

class MemberList {
 public:
  // `core` is not used before the first event.
  MemberList(status::Member self, const Core& core) : self_(std::move(self)), core_(core) {}

  // For a change that the Core has yet to count.
  void invalidate() { version_.reset(); }
  // Nothing if they are as at the last call. The list may have members that are gone.
  std::optional<std::vector<status::Member>> take_if_changed();
  // As in wire::Welcome.
  std::string for_workers(std::span<const status::Member> members) const;

 private:
  const status::Member self_;
  const Core& core_;
  std::optional<std::uint64_t> version_;  // Of the Core's roster, at the last list.
};

}  // namespace plasmid
