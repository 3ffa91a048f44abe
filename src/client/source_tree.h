// The master copy of a dataset: a file or a directory that this process can read.
#pragma once

#include <filesystem>
#include <functional>
#include <vector>

#include "base/time.h"
#include "os/dataset_home.h"
#include "wire/manifest.h"

namespace plasmid {

class SourceTree {
 public:
  // Is called often, with the bytes copied since the last call. An error ends the work.
  using Step = std::function<Result<>(std::uint64_t)>;

  // Follows links, and fails unless this process can read every file.
  static Result<SourceTree> scan(const std::string& path, const Step& step);

  // Any change to any file gives another key.
  const wire::DatasetKey& key() const { return key_; }
  const wire::Manifest& manifest() const { return manifest_; }
  void set_label(std::string label) { manifest_.label = std::move(label); }

  // Writes the image's parts into the files of `directory` in `home`. False if the files have
  // changed since the scan, so that the parts may be a mixture.
  Result<bool> copy_to(const os::DatasetHome& home, const std::filesystem::path& directory,
                       const Step& step) const;

 private:
  class Scanner;

  Result<> wait_until_changes_show(const Step& step) const;
  Result<> copy_files(const os::DatasetHome& home, const std::filesystem::path& directory,
                      const Step& step) const;

  std::filesystem::path path_;
  wire::Manifest manifest_;
  wire::DatasetKey key_;
  Time settled_at_;
};

}  // namespace plasmid
