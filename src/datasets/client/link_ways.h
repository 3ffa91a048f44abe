// The directories through which the links of a master copy lead.
//
// Each link is resolved at a moment of its own, so a directory that changes places meanwhile can
// give a scan the files of two releases. Its times cannot tell: a rename leaves the same marks as
// ordinary work in the directory and beside it. So the directories themselves are compared.
#pragma once

#include <array>
#include <map>
#include <optional>
#include <set>

#include "datasets/client/source_file.h"
#include "os/fd.h"

namespace plasmid {

using FileIdentity = std::array<std::uint64_t, 3>;

inline FileIdentity identity_of(const struct statx& status) {
  return {status.stx_dev_major, status.stx_dev_minor, status.stx_ino};
}

class LinkWays {
 public:
  // Is called once for each link that is met.
  using OnLink = std::function<void(const os::Fd&)>;

  // Resolves an absolute path name by name. The caller has found `target` there. False, with errno
  // set, if the path leads nowhere.
  bool follow(const std::filesystem::path& path, const FileIdentity& target, const OnLink& on_link);

  // Whether some path has led to two different places.
  bool is_torn() const { return is_torn_; }

  // Looks at all the directories many times over. One round in which nothing is renamed proves
  // that they were all in their places together.
  Result<bool> are_in_place(const SourceStep& step) const;

 private:
  struct Place {
    os::Fd fd;
    std::filesystem::path path;  // It has no links, but for those of /proc.
    FileIdentity identity{};
  };

  struct Walk {
    const OnLink& on_link;
    int links = 0;
  };

  std::optional<Place> resolve(Place from, const std::filesystem::path& path, Walk& walk);
  std::optional<Place> enter(Place from, const std::filesystem::path& name, Walk& walk);
  void note_directory(Place& place);

  std::map<std::string, FileIdentity> directories_;  // By path.
  std::set<FileIdentity> links_;
  bool is_torn_ = false;
};

}  // namespace plasmid
