// Tells whether the programs under a cover can have seen anything else than they would without it.
#pragma once

#include <array>
#include <map>
#include <string>
#include <vector>

#include "datasets/client/byte_check.h"
#include "datasets/client/source_tree.h"
#include "os/file_locks.h"
#include "os/mount_namespace.h"
#include "os/rename_watch.h"

namespace plasmid {

tl::unexpected<Error> copy_changed(std::string_view name, std::string_view where = "/dev/shm");

// What shows of a change to one of the node's files, or to a put's copy on disk.
struct CopyStamp {
  // Zeros if there is no such file.
  static CopyStamp of(int directory, const std::string& name);

  bool operator==(const CopyStamp&) const = default;

  dev_t device = 0;
  ino_t inode = 0;
  std::array<std::int64_t, 3> size_and_mtime{};
  nlink_t names = 0;
  std::array<std::int64_t, 2> ctime{};
};

// A file's rename may be that of a namesake, so it proves less.
template <class T>
struct Renames {
  T of_directories{};
  T of_files{};
};

// For the entries of a master copy that mounts hide.
class PathCheck {
 public:
  // `tree` has the node's copy, and the rest are as in a CoverPlan. `master` outlives this.
  PathCheck(const SourceTree& master, int tree, const std::vector<std::size_t>& mounts,
            const std::vector<std::size_t>& spared);

  void watch(const std::vector<std::size_t>& mounts, Renames<os::RenameWatch>& renames) const;
  std::vector<ByteCheck::Given> given() const;

  // Fails with kNodeUnreachable if the master's filesystem gives no answer either way.
  // `root` is the namespace's. REQUIRES: this runs apart, and keeps `root`.
  Result<> check(int root, Renames<std::optional<bool>> seen, const SourceStep& step);

  // The hidden files that have been locked since the last call. Fails if a lock on its copy should
  // have had to wait, or if a process in `cover` counts on one to keep others out.
  Result<std::vector<std::string>> newly_locked(const os::FileLocks& locks,
                                                const os::MountNamespace& cover);

 private:
  struct Hidden {
    std::size_t entry = 0;
    std::pair<dev_t, ino_t> mounted;  // Programs may have it open even once it is uncovered.
    // These two are the last that were found to have the same bytes.
    SourceTree::Version master;
    CopyStamp copy;
    bool was_locked = false;
  };

  Result<SourceTree::Version> look_again(std::size_t entry) const;
  Result<> check_file(Hidden& file, int root, const SourceStep& step) const;
  Result<> check_way();
  bool may_have_been_away(const std::filesystem::path& path, const SourceTree::Version& then,
                          const SourceTree::Version& now) const;
  bool has_same_entries(std::size_t directory) const;

  const SourceTree& master_;
  std::string tree_;  // A way to the node's copy that works on any thread.
  std::vector<std::string> copies_;
  std::vector<Hidden> hidden_;
  std::vector<std::size_t> spared_;
  std::map<std::string, SourceTree::Version> way_;  // The directories above the mounts.
  Renames<std::optional<bool>> seen_;
  std::vector<std::size_t> children_;  // How many each entry has.
};

// For the entries of a put.
class PutCheck {
 public:
  // `names` begin at `directory`, as from NodeTree::list().
  static Result<PutCheck> in_memory(int directory, const std::vector<std::string>& names);
  static PutCheck on_disk(const std::string& directory, const std::vector<std::string>& names);

  // Of its files. One with several names counts once.
  std::uint64_t bytes() const;

  // The names now begin at the absolute path `place`, as seen from `root`, or with -1 from here.
  Result<> check(int root, const std::string& place) const;

 private:
  PutCheck(int directory, const std::vector<std::string>& names, bool is_in_memory);

  std::vector<std::pair<std::string, CopyStamp>> entries_;
  bool is_in_memory_;
};

}  // namespace plasmid
