// What `stat` alone does not say about a file of a master copy: which filesystem it is in, and
// whether its times can be trusted to show the next change.
#pragma once

#include <sys/stat.h>

#include <cstdint>
#include <filesystem>
#include <functional>
#include <map>
#include <string>
#include <utility>

#include "plasmid/error.h"

namespace plasmid {

// Is called often, with the bytes copied since the last call. An error ends the work.
using SourceStep = std::function<Result<>(std::uint64_t)>;

struct Filesystem {
  enum class Kind : std::uint8_t {
    kDisk,
    kMemory,   // A write through a mapping may leave the file's times as they were.
    kOverlay,  // The pages belong to another filesystem, below this one.
    kOther,
  };

  // The one that has this file.
  static Filesystem of(const std::filesystem::path& path, const struct statx& status);

  Kind kind = Kind::kOther;
  // Two filesystems number their inodes alike, so each has a name. A network filesystem has the
  // same on every machine.
  std::string name;
};

// A write sets a file's times when it begins, and a mapping only when it dirties a clean page. This
// waits for writes that have begun and cleans the pages, so that every later change shows.
class WriteBarrier {
 public:
  Result<> pass(int file, const struct statx& status, Filesystem::Kind kind,
                const SourceStep& step);

 private:
  void flush_overlay(int file, const struct statx& status);

  std::map<std::pair<std::uint32_t, std::uint32_t>, std::size_t> files_by_overlay_;
};

// For a file in an overlay, which does not say what is below it. It errs towards yes.
bool may_be_in_memory(int file, const struct statx& status);

// For a file whose times prove nothing.
Result<std::uint64_t> checksum_of_file(int file, std::uint64_t size, const SourceStep& step);
// Appends the file to `to`, and gives the same checksum of the very bytes that it wrote.
Result<std::uint64_t> copy_with_checksum(int file, std::uint64_t size, int to,
                                         const SourceStep& step);

}  // namespace plasmid
