// Tells whether the files that programs were given can have changed.
#pragma once

#include <array>
#include <filesystem>
#include <memory>
#include <string>
#include <vector>

#include "base/time.h"
#include "datasets/client/source_file.h"
#include "os/fd.h"

namespace plasmid {

// What `stat` shows of the entries of a tree.
class TreeStamps {
 public:
  // A private copy is its user's, who may link to its files, and add others.
  enum class Of : std::uint8_t { kNodesCopy, kPrivateCopy };

  // `names` begin at `top`, as from NodeTree::list().
  TreeStamps(std::filesystem::path top, std::vector<std::string> names, Of of);

  // The name of an entry that has changed, or else nothing.
  std::string find_change() const;

 private:
  struct Stamp {
    ino_t inode = 0;
    std::array<std::int64_t, 3> size_and_mtime{};
    mode_t mode = 0;
    nlink_t links = 0;
    std::array<std::int64_t, 2> ctime{};
  };

  std::vector<Stamp> look() const;
  bool differ(const Stamp& then, const Stamp& now) const;

  std::filesystem::path top_;
  std::vector<std::string> names_;
  Of of_;
  std::vector<Stamp> stamps_;
};

inline constexpr const char* kLacksDescriptors =
    "each of its files takes a descriptor: raise `ulimit -Hn`";

// A thread that holds a lease on each file of the node's copy that is not immutable. It lets go
// soon after a writer has come, which would otherwise wait for 45 s.
class LeaseGuard {
 public:
  struct Terms {
    int tree = -1;  // The open directory at which `names` begin.
    std::vector<std::string> names;
    int desk = -1;  // These two are as for an os::DeskClient.
    Duration patience{};
  };

  // Its error says why this process cannot have the copy, and is kSystem unless `step` has failed.
  static Result<LeaseGuard> start(Terms terms, const SourceStep& step);

  LeaseGuard(LeaseGuard&&) noexcept;
  LeaseGuard& operator=(LeaseGuard&&) = delete;
  ~LeaseGuard();

  // Whether nothing has opened a file for writing since the start. A forked child cannot tell, and
  // leaves that to its parent.
  bool is_intact() const;

 private:
  struct Thread;
  LeaseGuard();

  std::unique_ptr<Thread> thread_;
};

}  // namespace plasmid
