// The master copy of a dataset: a file or a directory that this process can read.
#pragma once

#include <array>
#include <filesystem>
#include <memory>
#include <vector>

#include "base/time.h"
#include "client/link_ways.h"
#include "client/source_file.h"
#include "os/dataset_home.h"
#include "os/writer_watch.h"
#include "wire/manifest.h"

namespace plasmid {

class SourceTree {
 public:
  using Step = SourceStep;
  // Is called at the first file in memory. Without a watch, such files are hashed.
  using FindWatch = std::function<Result<std::optional<os::WriterWatch>>()>;

  // Follows links, and fails unless this process can read every file.
  static Result<SourceTree> scan(const std::string& path, const Step& step, FindWatch find_watch);

  // Any change to any file gives another key.
  const wire::DatasetKey& key() const { return key_; }
  const wire::Manifest& manifest() const { return manifest_; }
  // The path as it was given, made absolute. Its links are not resolved.
  const std::filesystem::path& given() const { return given_; }
  // Whether the key stands for some file's bytes only by its epoch.
  bool relies_on_watch() const { return watch_->found.has_value(); }
  void set_label(std::string label) { manifest_.label = std::move(label); }

  // For a caller that has found a copy, and so has not had the scans of copy_to(). False if the
  // key may be that of a mixture, which an earlier version of the files happens to match.
  Result<bool> confirm(const Step& step) const;

  // Writes the image's parts into the files of `directory` in `home`. False if the files have
  // changed since the scan, so that the parts may be a mixture.
  Result<bool> copy_to(const os::DatasetHome& home, const std::filesystem::path& directory,
                       const Step& step) const;

 private:
  class Scanner;

  // A file as the scan saw it.
  struct Version {
    std::array<std::uint64_t, 6> status{};  // Its device, inode, size and times.
    Filesystem::Kind kind{};
    std::optional<std::uint64_t> checksum;  // If that is in the key.
  };

  // What a second scan shares with the first.
  struct Watch {
    FindWatch find;  // Until it has been called.
    std::optional<os::WriterWatch> found;
  };

  static Result<SourceTree> scan(const std::string& path, const Step& step,
                                 std::shared_ptr<Watch> watch);
  Result<> wait_until_changes_show(const Step& step) const;
  Result<bool> copy_files(const os::DatasetHome& home, const std::filesystem::path& directory,
                          const Step& step) const;

  std::filesystem::path given_;
  std::filesystem::path path_;
  std::shared_ptr<Watch> watch_;
  wire::Manifest manifest_;
  std::vector<Version> versions_;  // For each entry.
  wire::DatasetKey key_;
  // A digest of the directories and links that led to the files. Unlike the key, it shows a change
  // that has been undone, during which a scan may have met files of two versions.
  std::uint64_t route_ = 0;
  LinkWays ways_;
  Time settled_at_;
  bool may_have_hidden_writer_ = false;  // One whose writes leave the times as they are.
};

}  // namespace plasmid
