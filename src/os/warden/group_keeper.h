// A user namespace shows only its maker's own user and primary group. So `cp -p`, `gzip` and
// `sed -i` cannot give a result the group or the access list of its original there. They go on to
// give it the mode, which opens it to whichever group new files get. This gives the result what the
// program could not, if the original can be told, and otherwise stops the program first.
#pragma once

#include <map>

#include "os/accounts.h"
#include "os/warden/originals.h"

namespace plasmid::os {

// REQUIRES: this process is outside the namespace.
class GroupKeeper {
 public:
  // The call's answer. An error says why the program must not go on.
  using Ruling = Result<std::optional<int>>;

  Ruling judge(const TrappedCall& call);

 private:
  // What a thread has asked for the last file that it has named.
  struct Asked {
    std::pair<dev_t, ino_t> file;
    bool group = false;
    bool mode = false;
  };

  Ruling set_group(const TrappedCall& call, const SeenFile& made, Asked& asked) const;
  Result<> set_mode(const TrappedCall& call, const SeenFile& made, mode_t mode, Asked& asked) const;
  Ruling set_attribute(const TrappedCall& call, const SeenFile& made, Asked& asked) const;

  // The group that `made` would get from the originals, if they agree.
  std::optional<gid_t> group_from(const std::vector<SeenFile>& originals,
                                  const SeenFile& made) const;
  bool is_hidden(const SeenFile& file) const { return file.status.st_gid != primary_; }
  bool has_shared_group(const SeenFile& file) const { return is_hidden(file) || !is_private_; }

  gid_t primary_ = getegid();
  std::vector<gid_t> further_ = further_groups();
  bool is_private_ = has_private_group();
  std::map<pid_t, Asked> asked_;
};

}  // namespace plasmid::os
