// Chooses what to mount over a master copy. Each file gets a mount of its own, so that directories
// and links stay the master's. Only where that would take too many is the root covered whole.
#pragma once

#include <string>
#include <vector>

#include "datasets/client/node_tree.h"
#include "os/file_locks.h"

namespace plasmid {

// What the programs under a cover will write.
struct Writable {
  // Takes this process's working directory, and its standard output and error, as theirs too.
  static Writable of(const std::vector<std::string>& outputs);

  std::vector<std::string> outputs;  // Real paths.
  std::string working_directory;
};

struct CoverPlan {
  // Has `tree` watch the copy's directories, from before their entries are looked at.
  // After a step has failed, it covers nothing more.
  // REQUIRES: `dataset` is a path's, and has a copy. This runs apart, and keeps its lock.
  static CoverPlan of(const Dataset::State& dataset, const Writable& writable,
                      const os::FileLocks& locks, NodeTree& tree, const SourceStep& step);

  // These are entries of the manifest.
  std::vector<std::size_t> mounts;
  std::vector<std::size_t> spared;  // Files that stay the master's in a root that is covered whole.
  std::vector<std::size_t> left_out;  // Those that a reader might have hoped to get from memory.
};

}  // namespace plasmid
