// The directory in which a node shows a dataset: the names, modes, times and order of its
// entries. The bytes of its files are DatasetFiles' business.
#pragma once

#include <sys/stat.h>

#include <filesystem>
#include <functional>
#include <optional>
#include <vector>

#include "wire/manifest.h"

namespace plasmid {

// Gives errno as the reason.
tl::unexpected<Error> cannot_make(const std::filesystem::path& path);
bool make_directory(const std::filesystem::path& path);
// It does not follow a link. Zeros if there is no such file.
struct stat status_of(const std::filesystem::path& path);

// One pass over a tree, which makes it or mends it.
class DatasetTree {
 public:
  DatasetTree(std::filesystem::path top, const wire::Manifest& manifest,
              std::optional<gid_t> group);

  const wire::Manifest::Entry& entry(std::size_t i) const { return manifest_.entries[i]; }
  const std::vector<std::string>& paths() const { return paths_; }  // From the top.
  std::filesystem::path path(std::size_t i) const { return top_.native() + '/' + paths_[i]; }

  // The entries that the tree is to have, parents first. Directories that are filled in this order
  // list their entries as the master copy's do.
  std::vector<std::uint32_t> order_of_making() const;

  // Of all the names of a file, the function is called only for the first that is met.
  bool is_made(std::uint32_t i, const struct stat& status,
               const std::function<bool()>& has_right_bytes);
  Result<> make(std::uint32_t i, const std::function<Result<>()>& make_file);

  // These three mend a tree. The first removes what is in an entry's place.
  void clear(std::uint32_t i);
  // Makes an entry younger than those of its directory that have just been made again.
  void keep_in_order(std::uint32_t i) const;
  // Only a process that has gone into /dev/shm by itself can have made any.
  Result<> remove_additions() const;

  // Whether the entry has its mode and its time.
  bool is_finished(std::uint32_t i, const struct stat& status) const;
  // In tmpfs that counts their entries, so it shows an addition after which a time was put back.
  std::uint64_t size_of_directories() const;
  // Gives modes and times to all entries.
  Result<> finish() const;

  Result<> make_immutable() const;

 private:
  mode_t mode_of(const wire::Manifest::Entry& entry) const;
  std::uint32_t& made_name_of(std::uint32_t file);

  std::filesystem::path top_;
  const wire::Manifest& manifest_;
  std::optional<gid_t> group_;
  std::vector<std::string> paths_;
  std::optional<std::uint32_t> mended_directory_;  // The last in which an entry was cleared.
  std::vector<std::uint32_t> made_names_;  // By a file's first name: one that is in the tree.
};

}  // namespace plasmid
