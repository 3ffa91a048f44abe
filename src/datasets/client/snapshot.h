// A path's files by name, as they were when it was opened. A file that the node has no copy of is
// opened in the master copy, unless it may have changed.
#pragma once

#include <filesystem>
#include <string>
#include <unordered_map>
#include <vector>

#include "datasets/client/source_tree.h"

namespace plasmid {

class Snapshot {
 public:
  // Whether `master` may lead to files that its scan has passed over. If so, its snapshot must be
  // taken at once.
  static bool needs_own_look(const SourceTree& master);

  explicit Snapshot(const SourceTree& master);
  // For a path of which the node has no copy. It is read as it is now.
  explicit Snapshot(const std::filesystem::path& root);

  // As those of Dataset. `tree` is the open directory that has the node's copy.
  int open(int tree, const std::string& name) const;
  Result<std::vector<std::string>> files() const;

 private:
  struct Known {
    SourceTree::Version version;  // Zeros if there was no such entry.
    std::string link{};
    std::string copy{};  // Of a file that has one.
    std::optional<std::vector<std::string>> children{};
  };
  using OnUnknown = std::function<void(const std::string&)>;

  void look_beyond();
  const Known* find(const std::string& real) const;
  // The errno for a path that is known to have led nowhere, or else zero.
  int why_absent(const std::filesystem::path& real) const;
  bool may_have_changed(const std::string& real) const;
  std::string resolve(std::filesystem::path real, const std::filesystem::path& name, int& links,
                      const OnUnknown& on_unknown = {}) const;
  Result<> list(const std::string& real, const std::filesystem::path& name,
                std::vector<std::string>& above, std::vector<std::string>& names) const;

  std::string root_;
  std::unordered_map<std::string, Known> by_real_path_;
  Duration taken_at_ = Duration::max();
};

}  // namespace plasmid
