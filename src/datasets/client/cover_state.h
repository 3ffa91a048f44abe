// What a Cover holds. cover_maker.cc fills it, and cover.cc uses it.
#pragma once

#include <atomic>
#include <deque>

#include "datasets/client/cover_check.h"
#include "datasets/client/dataset_state.h"
#include "datasets/client/node_tree.h"
#include "os/lock_keeper.h"
#include "os/mount_namespace.h"
#include "os/temporary_directory.h"
#include "plasmid/cover.h"

namespace plasmid {

// A dataset that has mounts.
struct CoveredInput {
  explicit CoveredInput(Dataset opened) : dataset(std::move(opened)), tree(dataset.state()) {}

  os::MountNamespace::Bind bind(std::string from, std::string to) const {
    const Dataset::State& state = dataset.state();
    return {state.lock.get(), state.root.parent_path(), std::move(from), std::move(to)};
  }

  Dataset dataset;
  NodeTree tree;
  bool has_whole_directory = false;  // Unlike a mounted file, that can lose files to a cleaner.
  std::optional<PathCheck> master;
  std::filesystem::path place;  // The directory that has a put.
  std::string top;              // The put's first entry, as from NodeTree::list().
};

struct Cover::State {
  class Maker;
  enum class Depth : std::uint8_t { kTimes, kBytes };

  Result<> in_turn(const Wait& wait, const std::function<Result<>(const SourceStep&)>& work);
  // These REQUIRE the turn.
  Result<> update_verdict(Depth depth, const SourceStep& step);
  Result<> find_change(Depth depth, const SourceStep& step);
  void uncover_locked();
  Result<> watch_copy(const CoveredInput& put, bool is_new, const SourceStep& step);

  std::vector<std::string> paths;
  std::vector<std::string> notes;
  std::deque<CoveredInput> inputs;
  std::vector<std::pair<std::string, PutCheck>> puts;  // Each with its place.
  ByteCheck bytes;
  std::map<std::string, PutCheck> copied_out;  // The same two, for mounted puts' copies on disk.
  ByteCheck bytes_copied_out;
  Renames<os::RenameWatch> renames;
  Renames<std::optional<bool>> seen;  // For the thread that looks, which lacks the descriptors.
  std::optional<os::TemporaryDirectory> scratch;
  std::optional<os::MountNamespace> mounts;
  std::optional<os::LockKeeper> keeper;
  pid_t creator = getpid();
  Result<> verdict;                // A change that is undone later may have been seen all the same.
  std::atomic<pid_t> checker = 0;  // The process one of whose threads has the turn.
};

inline SourceStep steps_within(Deadline& deadline) {
  return [&deadline](std::uint64_t /*bytes*/) -> Result<> {
    if (const auto ended = deadline.check()) return fail(gave_up(*ended, "the master copies"));
    return {};
  };
}

}  // namespace plasmid
