// The files whose group, mode or access list a program may be giving to one that it has made.
#pragma once

#include <sys/stat.h>

#include <functional>
#include <vector>

#include "os/warden/trapped_call.h"

namespace plasmid::os {

struct SeenFile {
  // Its status is zeros if there is no such file.
  explicit SeenFile(Fd opened);

  std::pair<dev_t, ino_t> identity() const { return {status.st_dev, status.st_ino}; }
  std::string path() const;
  // Empty if it has none of that name.
  std::string attribute(const std::string& name) const;
  // For a covered file, that of its master copy, if this can be found.
  std::optional<gid_t> true_group() const;

  Fd fd;
  struct stat status{};
};

using Fits = std::function<bool(const SeenFile&)>;

// Both give only files of the type of `made` that fit.
// Those that the caller has open for reading.
std::vector<SeenFile> open_originals(const TrappedCall& call, const SeenFile& made,
                                     const Fits& fits);
// Of those at or under the caller's arguments, the ones whose paths end most like that of `made`.
std::vector<SeenFile> named_originals(const TrappedCall& call, const SeenFile& made,
                                      const Fits& fits);

// It has its originals open in another process, and gives its results other names at first.
bool is_rsync(const TrappedCall& call);
// Whether the caller gives its results their originals' groups, if its arguments tell.
std::optional<bool> keeps_groups(const TrappedCall& call);

}  // namespace plasmid::os
