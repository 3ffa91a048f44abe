// A path's files by name, as they were when it was opened. A file that the node has no copy of is
// opened in the master copy, unless it may have changed.
#pragma once

#include <filesystem>
#include <map>
#include <string>
#include <vector>

#include "datasets/client/source_tree.h"

namespace plasmid {

class PathFiles {
 public:
  explicit PathFiles(const SourceTree& master);
  // For a path of which the node has no copy. It is read as it is now.
  explicit PathFiles(std::filesystem::path root) : root_(std::move(root)) {}

  // As those of Dataset. `tree` is the open directory that has the node's copy.
  // REQUIRES: `name` is normal.
  int open(int tree, const std::filesystem::path& name) const;
  Result<std::vector<std::string>> files() const;

 private:
  struct Known {
    SourceTree::Version version;
    bool is_listed = true;  // If it is a directory, all that it has is known.
    int error = 0;
    std::filesystem::path real{};  // Empty if the node has a copy.
  };

  int open_in_master(const std::filesystem::path& name) const;

  std::filesystem::path root_;
  std::filesystem::path top_;           // The root's name in the node's copy.
  std::map<std::string, Known> known_;  // By name from the root.
  Duration scanned_at_{};
};

}  // namespace plasmid
