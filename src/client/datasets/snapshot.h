// A path's files by name, as they were when it was opened. A file that the node has no copy of is
// opened in the master copy, unless it is known to have changed.
#pragma once

#include <filesystem>
#include <string>
#include <unordered_map>
#include <vector>

#include "client/datasets/source_tree.h"

namespace plasmid {

class Snapshot {
 public:
  // `tree` is the open directory that has the node's copy. Both outlive this.
  Snapshot(const SourceTree& master, int tree);
  // For a path of which the node has no copy.
  explicit Snapshot(const std::filesystem::path& root);

  // As those of Dataset.
  int open(const std::string& name) const;
  Result<std::vector<std::string>> files() const;

 private:
  struct Known {
    std::size_t number = 0;  // In the manifest.
    const wire::Manifest::Entry* entry = nullptr;
    std::string copy;
    std::vector<std::string> children;
  };

  const Known* find(const std::string& real, wire::Manifest::Kind kind) const;
  // The entry that has this path, or else the nearest above it. Null if there is none.
  const std::pair<const std::string, Known>* nearest(std::filesystem::path real) const;
  std::string resolve(std::filesystem::path real, const std::filesystem::path& name,
                      int& links) const;
  Result<> list(const std::string& real, const std::filesystem::path& name,
                std::vector<std::string>& above, std::vector<std::string>& names) const;

  const SourceTree* master_ = nullptr;
  int tree_ = -1;
  std::string root_;
  std::unordered_map<std::string, Known> by_real_path_;
};

}  // namespace plasmid
