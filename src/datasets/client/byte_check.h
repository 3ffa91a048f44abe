// A write through a mapping changes no time in tmpfs, so only the bytes of a copy show it.
#pragma once

#include <span>
#include <string>
#include <vector>

#include "datasets/client/source_file.h"

namespace plasmid {

class ByteCheck {
 public:
  struct Given {
    std::string name;  // From the directory that has the copies.
    std::string path;  // Under which programs find it.
  };

  // Hashes those that are regular files. `directory` is an absolute path.
  Result<> add(const std::string& directory, std::vector<Given> given, const SourceStep& step);

  // The name of one that has other bytes now, or else nothing. One that has lost its name to a
  // cleaner is looked for at its `path` from the open directory `root`, unless that is -1.
  Result<std::string> find_changed(int root, const SourceStep& step) const;

 private:
  struct File {
    Given given;
    std::string own_path;
    std::pair<dev_t, ino_t> identity;
    std::uint64_t size = 0;
    std::uint64_t sum = 0;
  };

  // A file that none of its names leads to any more keeps its `sum`.
  static Result<std::vector<std::uint64_t>> hash(std::span<const File> files,
                                                 const SourceStep& step, int root);

  std::vector<File> files_;
};

}  // namespace plasmid
