// What `stat` alone does not say about a file of a master copy: which filesystem it is in, whether
// its times can be trusted to show the next change, and how to read its present bytes.
#pragma once

#include <fcntl.h>
#include <sys/stat.h>

#include <array>
#include <cstdint>
#include <filesystem>
#include <functional>
#include <map>
#include <string>
#include <utility>

#include "base/bytes.h"
#include "plasmid/error.h"

namespace plasmid {

// Is called often, with the bytes copied since the last call. An error ends the work.
using SourceStep = std::function<Result<>(std::uint64_t)>;

// The path may lead to a pipe or a terminal by now.
inline constexpr int kToReadMaster = O_RDONLY | O_NONBLOCK | O_NOCTTY | O_CLOEXEC;

// As statx(), but a network filesystem asks its server. False, with errno, if it fails.
bool look_at(int directory, const char* path, int flags, struct statx& status);

tl::unexpected<Error> refuse(const std::filesystem::path& path, std::string_view why);
// Gives errno as the reason.
tl::unexpected<Error> unreadable(const std::filesystem::path& path);

// Adds `bytes` to a running checksum.
inline std::uint64_t chain(std::uint64_t sum, Bytes bytes) {
  return checksum_of(bytes_of(std::array{sum, checksum_of(bytes)}));
}

struct Filesystem {
  enum class Kind : std::uint8_t {
    kDisk,
    kOverlay,  // The pages belong to another filesystem, below this one.
    kNfs,
    kOtherNetwork,
    // In the rest, a file's bytes may change while its times stay.
    kMemory,
    kUnknown,
    kReadOnly,  // An unknown one that nothing on this machine can write.
    kStacked,   // A mapping keeps only a file below this one open, so a lease does not see it.
  };

  // The one that has this file.
  static Filesystem of(const std::filesystem::path& path, const struct statx& status);

  Kind kind = Kind::kUnknown;
  // Two filesystems number their inodes alike, so each has a name. A network filesystem has the
  // same on every machine.
  std::string name;
};

inline bool shows_changes(Filesystem::Kind kind) { return kind < Filesystem::Kind::kMemory; }
// Whether a process on this machine could change a file and leave its times.
inline bool hides_writers(Filesystem::Kind kind) {
  return !shows_changes(kind) && kind != Filesystem::Kind::kReadOnly;
}
inline bool is_on_this_machine(Filesystem::Kind kind) {
  return kind <= Filesystem::Kind::kOverlay || kind == Filesystem::Kind::kMemory;
}

// For a file in an overlay, which does not say what is below it. An image may count as a disk.
bool is_on_a_disk(int file);

// For a file of Kind::kOtherNetwork. What this machine has written through a mapping may change its
// times only once it is sent, which NFS alone is known to do for each `stat`. False if the file
// cannot be read past the page cache, whose pages may be older than its times.
bool send_writes(int file);

// Reads the files of one load.
class SourceReader {
 public:
  using Take = std::function<Result<>(Bytes)>;

  struct File {
    const std::filesystem::path& path;
    int fd;
    const struct statx& status;
    Filesystem::Kind kind;
  };

  // A write sets a file's times when it begins, and a mapping only when it dirties a clean page.
  // This waits for writes that have begun and cleans the pages, so that every later change shows.
  Result<> wait_for_writes(const File& file, const SourceStep& step);

  // Gives `take` the file's bytes in order, and fails unless they are as many as its status says.
  Result<> read(const File& file, const Take& take);

 private:
  void flush_overlay(const File& file);
  MutableBytes page_aligned_buffer(std::size_t size);

  std::map<std::pair<std::uint32_t, std::uint32_t>, std::size_t> files_by_overlay_;
  Buffer buffer_;
};

}  // namespace plasmid
