// Chooses what to mount over a master copy. Each file gets a mount of its own, so that directories
// and links stay the master's. Only where that would take too many is the root covered whole.
#pragma once

#include <string>
#include <vector>

#include "client/datasets/node_tree.h"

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
  // REQUIRES: `dataset` is a path's, and has a copy.
  static CoverPlan of(const Dataset::State& dataset, const Writable& writable, NodeTree& tree);

  // These are entries of the manifest.
  std::vector<std::size_t> mounts;
  std::vector<std::size_t> left_out;  // Those that a reader might have hoped to get from memory.
};

}  // namespace plasmid
