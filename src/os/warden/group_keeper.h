// A user namespace shows only its maker's own user and primary group. So `cp -p`, `gzip` and
// `sed -i` cannot give a result the group or the access list of its original there. They go on to
// give it the mode, which opens it to whichever group new files get.
#pragma once

#include "os/accounts.h"
#include "os/warden/trapped_call.h"

namespace plasmid::os {

// Gives a result what its program could not, but only if the original is certain.
// REQUIRES: this process is outside the namespace.
class GroupKeeper {
 public:
  // The call's answer. An error says why the program must not go on.
  using Ruling = Result<std::optional<int>>;
  struct File;

  Ruling judge(const TrappedCall& call) const;

 private:
  Result<bool> keep_group(const TrappedCall& call, const File& made) const;
  Ruling set_attribute(const TrappedCall& call, const File& made) const;

  gid_t primary_ = getegid();
  std::vector<gid_t> further_ = further_groups();
  bool is_private_ = has_private_group();
};

}  // namespace plasmid::os
