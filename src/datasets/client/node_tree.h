// Reads the node's copy of a dataset through the descriptor that keeps it. No name in /dev/shm is
// used, since a cleaner may free that for another user. A cleaner can still remove files, and what
// is left then looks whole, so the directories that a reader relies on are watched.
#pragma once

#include <array>
#include <filesystem>
#include <string>
#include <vector>

#include "client/deadline.h"
#include "datasets/client/dataset_state.h"

namespace plasmid {

// Whether a put's file is as the node left it. It is writable while the node makes it again, and a
// write gives it the time of its last change.
bool is_finished_file(const struct stat& status);
tl::unexpected<Error> changed_in_memory(const std::string& name);  // If it is not.

// Copies one open file of a tree to a new place, with its times and no write bits.
Result<> copy_file(const os::Fd& original, const struct stat& status,
                   const std::filesystem::path& to, Deadline& deadline);

// For a put, if this process has another /dev/shm: copies the node's tree into $TMPDIR, and locks
// that instead.
Result<> make_stand_in(Dataset::State& dataset, Deadline& deadline);

// All paths here begin at the directory that has the dataset's root.
class NodeTree {
 public:
  // REQUIRES: `dataset` has a copy, and outlives this.
  explicit NodeTree(const Dataset::State& dataset);

  // Gives all the entries, parents first. A directory's ends with a slash.
  Result<std::vector<std::string>> list();

  enum class Modes : std::uint8_t { kReadOnly, kAsNew };
  // Copies a put to a new place. Times are kept.
  Result<> copy(const std::filesystem::path& to, Modes modes, Deadline& deadline);
  // Whether an earlier copy of a put's root, in `directory`, still has just its entries and times.
  bool matches(const std::filesystem::path& directory);

 private:
  using Stamp = std::array<std::int64_t, 4>;

  // Call it before looking at the directory's entries.
  void watch(const std::string& directory);
  // Fails if a watched directory has gained or lost an entry, even one that the node has put back.
  Result<> check() const;
  Stamp stamp_of(const std::string& directory) const;
  Error cleaned() const;

  const Dataset::State& dataset_;
  std::vector<std::pair<std::string, Stamp>> watched_;
};

}  // namespace plasmid
