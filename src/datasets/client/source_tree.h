// The master copy of a dataset: a file or a directory that this process can read.
#pragma once

#include <sys/sysmacros.h>

#include <array>
#include <filesystem>
#include <map>
#include <vector>

#include "base/time.h"
#include "datasets/client/link_ways.h"
#include "datasets/client/source_file.h"
#include "os/dataset_home.h"
#include "os/fd.h"
#include "wire/manifest.h"

namespace plasmid {

class SourceTree {
 public:
  using Step = SourceStep;

  enum class Purpose : std::uint8_t {
    // Links are followed, files become read-only, and what cannot be copied is an error.
    kPut,
    // The copy is to stand in for the master copy. Links stay links, and what they lead to outside
    // becomes a further root. What cannot be copied faithfully is left out, as Kind::kOther.
    kPath,
    // The same, for a caller who reads the node's files as a member of its group.
    kPathOfMember,
    // As kPath, but files lose their write bits, for a caller who can mount nothing read-only.
    kReadOnlyPath,
  };

  struct Terms {
    Purpose purpose = Purpose::kPut;
    std::uint64_t room = 0;
    gid_t node_group = 0;
  };

  using Status = std::array<std::uint64_t, 6>;  // A file's device, inode, size and times.

  // An entry as the scan saw it.
  struct Version {
    dev_t device() const {
      return makedev(static_cast<unsigned>(status[0]), static_cast<unsigned>(status[1]));
    }
    ino_t inode() const { return status[2]; }
    std::uint64_t size() const { return status[3]; }
    Duration modified() const { return Duration(static_cast<std::int64_t>(status[4])); }
    Duration changed() const { return Duration(static_cast<std::int64_t>(status[5])); }
    // Whether a reader is shown the same size, time of modification, mode, owner and group.
    bool looks_like(const Version& other) const;

    Status status{};
    Filesystem::Kind kind = Filesystem::Kind::kUnknown;
    std::uint16_t mode = 0;
    uid_t owner = 0;
    gid_t group = 0;
    std::uint32_t names = 0;
  };
  // Zeros if there is no such entry. It does not follow a link.
  static Version version_at(const std::filesystem::path& path);

  // Fails unless this process can read the root. Further roots are all left out if one cannot be
  // scanned, or if the dataset would take more than its `room` with them.
  static Result<SourceTree> scan(const std::filesystem::path& path, const Terms& terms,
                                 const Step& step);

  // Any change to any file gives another key.
  const wire::DatasetKey& key() const { return key_; }
  const wire::Manifest& manifest() const { return manifest_; }
  void set_label(std::string label) { manifest_.label = std::move(label); }

  // Empty unless the root itself is left out. There is then nothing to copy.
  const std::string& why_no_copy() const { return why_no_copy_; }
  // Whether the scan itself met a change, so that its key may be that of a mixture.
  bool is_torn() const { return has_lost_entry_ || ways_.is_torn(); }

  // Of an entry of the manifest. Unless this is a put, the path leads through no link.
  std::filesystem::path master_path(std::size_t entry) const;
  const Version& version(std::size_t entry) const { return versions_.at(entry); }
  // Zeros if it has gone. On NFS, a directory that another client has replaced shows only after
  // refresh_names().
  Version present_version(std::size_t entry) const;
  void refresh_names() const;

  // Writes the image's parts into the files of `directory` in `home`. False if the files have
  // changed since the scan, so that the parts may be a mixture.
  Result<bool> copy_to(const os::DatasetHome& home, const std::filesystem::path& directory,
                       const Step& step) const;

 private:
  class Scanner;  // In source_scan.cc.
  class Loader;

  static Status status_of(const struct statx& status);
  static Version version_of(const struct statx& status);
  static Result<os::Fd> open_to_read(const std::filesystem::path& path, const Step& step);
  // These three run apart. The second REQUIRES that `root` is absolute, and as resolved as its
  // purpose needs.
  static Result<SourceTree> resolve_and_scan(const std::filesystem::path& path, const Terms& terms,
                                             const Step& step);
  static Result<SourceTree> scan_from(const std::filesystem::path& root, Terms terms,
                                      const Step& step);
  Result<bool> copy_and_compare(const os::DatasetHome& home, const std::filesystem::path& directory,
                                const Step& step) const;
  Result<> wait_until_changes_show(const Step& step) const;

  Terms terms_;  // Its room is zero if further roots are left out.
  std::map<std::size_t, std::filesystem::path> roots_;  // By entry.
  wire::Manifest manifest_;
  std::vector<Version> versions_;  // For each entry.
  wire::DatasetKey key_;
  // A digest of the directories and links that led to the files. Unlike the key, it shows a change
  // that has been undone, during which a scan may have met files of two versions.
  std::uint64_t route_ = 0;
  LinkWays ways_;
  Time settled_at_;
  std::string why_no_copy_;
  bool has_lost_entry_ = false;  // It was listed, and had gone when it was looked at.
};

}  // namespace plasmid
