// The master copy of a dataset: a file or a directory that this process can read.
#pragma once

#include <array>
#include <filesystem>
#include <optional>
#include <vector>

#include "base/time.h"
#include "datasets/client/dataset_source.h"
#include "datasets/client/link_ways.h"
#include "datasets/client/source_file.h"
#include "os/fd.h"
#include "wire/manifest.h"

namespace plasmid {

class SourceTree final : public DatasetSource {
 public:
  // Links are always followed, and files become read-only.
  enum class Purpose : std::uint8_t {
    kPut,   // What cannot be copied is an error.
    kPath,  // It is left out.
    // The same, for a caller who reads the node's files as a member of its group.
    kPathOfMember,
  };

  struct Terms {
    Purpose purpose = Purpose::kPut;
    std::uint64_t room = 0;
    gid_t node_group = 0;
    bool is_whole = false;  // The scan goes on when it is clear that there will be no copy.
  };

  using Status = std::array<std::uint64_t, 6>;  // A file's device, inode, size and times.

  // An entry as the scan saw it.
  struct Version {
    ino_t inode() const { return status[2]; }
    std::uint64_t size() const { return status[3]; }
    Duration modified() const { return Duration(static_cast<std::int64_t>(status[4])); }
    Duration changed() const { return Duration(static_cast<std::int64_t>(status[5])); }

    Status status{};
    Filesystem::Kind kind = Filesystem::Kind::kUnknown;
    std::uint16_t mode = 0;
  };
  // Zeros if there is no such entry.
  static Version version_at(const std::filesystem::path& path);

  struct LeftOut {
    std::filesystem::path path;
    Version version;
    std::string why;
    int error = 0;                 // If it cannot be read.
    std::filesystem::path real{};  // Where its links led.
    bool is_listed = false;        // A directory whose entries follow.
  };

  // Fails unless this process can read the root. If a path would take more than its `room`, all
  // that its links lead to is left out.
  static Result<SourceTree> scan(const std::filesystem::path& path, const Terms& terms,
                                 const Step& step);

  // Any change to any file gives another key.
  const wire::DatasetKey& key() const { return key_; }
  // The times of directories are only in this one, or each lock file that came and went would make
  // a new dataset.
  const wire::DatasetKey& dated_key() const { return dated_key_; }
  const wire::Manifest& manifest() const override { return manifest_; }
  void set_label(std::string label) { manifest_.label = std::move(label); }

  const std::vector<LeftOut>& left_out() const { return left_out_; }
  // Empty unless there is nothing to copy, or too much is left out. The scan may then be a part.
  const std::string& why_no_copy() const { return why_no_copy_; }
  Duration began_at() const { return began_at_; }  // By the clock of files' times.
  // Whether the scan itself met a change, so that its key may be that of a mixture.
  bool is_torn() const { return has_lost_entry_ || ways_.is_torn(); }

  // Of an entry of the manifest.
  std::filesystem::path master_path(std::size_t entry) const;
  const Version& version(std::size_t entry) const { return versions_.at(entry); }

  // For a caller who reads the master itself: `scanned` if that is whole, or else a new scan. From
  // its return, find_change() sees every change, as far as the filesystem allows.
  static Result<SourceTree> watch(const std::filesystem::path& path,
                                  std::optional<SourceTree> scanned, const Step& step);

  // Scans `path` in the same way. Gives something that differs, or else an empty path.
  Result<std::filesystem::path> find_change(const std::filesystem::path& path,
                                            const Step& step) const;

  Result<bool> copy_to(const Destination& destination, const Step& step) const override;

 private:
  class Scanner;  // In source_scan.cc.
  class Loader;

  static Status status_of(const struct statx& status);
  static Version version_of(const struct statx& status);
  static Result<os::Fd> open_to_read(const std::filesystem::path& path, const Step& step,
                                     int flags = 0);
  // These three run apart. The second REQUIRES that `root` is absolute, and as resolved as its
  // purpose needs.
  static Result<SourceTree> resolve_and_scan(const std::filesystem::path& path, const Terms& terms,
                                             const Step& step);
  static Result<SourceTree> scan_from(const std::filesystem::path& root, Terms terms,
                                      const Step& step);
  Result<bool> copy_and_compare(const Destination& destination, const Step& step) const;
  Result<> wait_until_changes_show(const Step& step) const;
  Result<> expose_writers(const Step& step);
  Result<std::filesystem::path> find_hidden_change(const Step& step) const;

  Terms terms_;  // Its room is zero if links are left out.
  std::filesystem::path root_;
  wire::Manifest manifest_;
  std::vector<Version> versions_;  // For each entry.
  std::vector<LeftOut> left_out_;
  std::vector<std::pair<std::size_t, std::uint64_t>>
      sums_;  // Of those left out that are in memory.
  wire::DatasetKey key_;
  wire::DatasetKey dated_key_;
  // A digest of the directories and links that led to the files. Unlike the key, it shows a change
  // that has been undone, during which a scan may have met files of two versions.
  std::uint64_t route_ = 0;
  LinkWays ways_;
  Duration began_at_{};
  Time settled_at_;
  std::string why_no_copy_;
  bool outgrows_room_ = false;   // With what links lead to. The scan has stopped there.
  bool has_lost_entry_ = false;  // It was listed, and had gone when it was looked at.
};

}  // namespace plasmid
