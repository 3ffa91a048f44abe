#include "datasets/node/dataset_tree.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <numeric>

#include "os/dataset_home.h"
#include "os/fd.h"
#include "os/file_times.h"
#include "os/immutable.h"
#include "os/process.h"

namespace plasmid {
namespace {

namespace fs = std::filesystem;
using Entry = wire::Manifest::Entry;
using Kind = wire::Manifest::Kind;

constexpr std::uint32_t kNoEntry = wire::Manifest::kNoEntry;

// A directory in tmpfs lists its entries by age, but which end comes first depends on the kernel.
bool lists_newest_first(const fs::path& probe) {
  for (const fs::path& each : {probe, probe / "older", probe / "newer"}) mkdir(each.c_str(), 0700);
  std::error_code error;
  const fs::directory_iterator first(probe, error);
  const bool is_newest_first = first != end(first) && first->path().filename() == "newer";
  fs::remove_all(probe, error);
  return is_newest_first;
}

// Whether the name is free afterwards.
bool remove_entry(const fs::path& path) {
  if (os::is_mount_point(path)) return false;
  for (const fs::path& each : {path.parent_path(), path}) os::set_immutable(each, false);
  chmod(path.parent_path().c_str(), 0755);
  return unlink(path.c_str()) == 0 || (errno == EISDIR && os::remove_tree(path)) || errno == ENOENT;
}

}  // namespace

tl::unexpected<Error> cannot_make(const fs::path& path) {
  if (errno != ENOSPC) return os::last_error("make " + path.filename().string() + " in /dev/shm");
  return fail(ErrorCode::kStoreFull,
              "something else has filled /dev/shm, so there is no room there");
}

bool make_directory(const fs::path& path) {
  return mkdir(path.c_str(), 0700) == 0 && chmod(path.c_str(), 0755) == 0;
}

struct stat status_of(const fs::path& path) {
  struct stat status{};
  lstat(path.c_str(), &status);
  return status;
}

DatasetTree::DatasetTree(fs::path top, const wire::Manifest& manifest, std::optional<gid_t> group)
    : top_(std::move(top)),
      manifest_(manifest),
      group_(group),
      paths_(manifest.paths()),
      made_names_(paths_.size(), kNoEntry) {}

std::vector<std::uint32_t> DatasetTree::order_of_making() const {
  std::vector<std::uint32_t> order(paths_.size());
  std::iota(order.begin(), order.end(), 0);
  if (order.size() > 2 && lists_newest_first(top_.string() + ".probe")) std::ranges::reverse(order);
  std::ranges::stable_sort(order, {},
                           [this](auto i) { return entry(i).is_root() ? 0 : entry(i).parent + 1; });
  return order;
}

std::uint32_t& DatasetTree::made_name_of(std::uint32_t file) {
  return made_names_[entry(file).same_as == kNoEntry ? file : entry(file).same_as];
}

bool DatasetTree::is_made(std::uint32_t i, const struct stat& status,
                          const std::function<bool()>& has_right_bytes) {
  if (entry(i).kind == Kind::kDirectory) return S_ISDIR(status.st_mode);
  std::uint32_t& made = made_name_of(i);
  if (made != kNoEntry) return status.st_ino == status_of(path(made)).st_ino;
  if (has_right_bytes()) made = i;
  return made == i;
}

Result<> DatasetTree::make(std::uint32_t i, const std::function<Result<>()>& make_file) {
  const fs::path own = path(i);
  const auto outcome = [&](int status) { return status == 0 ? Result<>() : cannot_make(own); };
  if (entry(i).kind == Kind::kDirectory) return outcome(mkdir(own.c_str(), 0700));
  std::uint32_t& made = made_name_of(i);
  if (made != kNoEntry) return outcome(link(path(made).c_str(), own.c_str()));
  made = i;
  return make_file();
}

// No entry has a write bit, whatever a manifest says. Through a directory, members of the group
// could put a link where the node then writes.
mode_t DatasetTree::mode_of(const Entry& entry) const {
  const mode_t needed = entry.kind == Kind::kFile ? S_IRUSR : S_IRUSR | S_IXUSR;
  if (!group_ && (entry.mode & S_IRUSR) == 0) return ((entry.mode & S_IRWXG) << 3) | needed;
  return (entry.mode | needed | ((entry.mode & S_IXGRP) << 3)) & ~0222;
}

bool DatasetTree::is_finished(std::uint32_t i, const struct stat& status) const {
  return (status.st_mode & ALLPERMS) == mode_of(entry(i)) &&
         os::has_mtime(status, entry(i).modified_ns);
}

std::uint64_t DatasetTree::size_of_directories() const {
  std::uint64_t sum = 0;
  for (std::size_t i = 0; i < paths_.size(); ++i) {
    if (entry(i).kind == Kind::kDirectory) sum += status_of(path(i)).st_size;
  }
  return sum;
}

// Directories are finished last, since making an entry changes the time of the one that it is in.
Result<> DatasetTree::finish() const {
  for (std::size_t i = paths_.size(); i-- > 0;) {
    const fs::path own = path(i);
    const bool is_done = (!group_ || lchown(own.c_str(), -1, *group_) == 0) &&
                         chmod(own.c_str(), mode_of(entry(i))) == 0 &&
                         os::set_mtime(own, entry(i).modified_ns);
    // An entry that root has taken for itself can still be read.
    if (!is_done && errno != EPERM) return cannot_make(own);
  }
  chmod(top_.c_str(), 0555);
  return {};
}

void DatasetTree::clear(std::uint32_t i) {
  remove_entry(path(i));
  mended_directory_ = entry(i).parent;
}

void DatasetTree::keep_in_order(std::uint32_t i) const {
  if (entry(i).is_root() || entry(i).parent != mended_directory_) return;
  const fs::path own = path(i);
  const fs::path aside = own.parent_path() / std::to_string(os::unpredictable<std::uint64_t>());
  if (rename(own.c_str(), aside.c_str()) == 0) rename(aside.c_str(), own.c_str());
}

Result<> DatasetTree::remove_additions() const {
  std::vector<std::string_view> known(paths_.begin(), paths_.end());
  std::ranges::sort(known);
  std::error_code error;
  for (fs::recursive_directory_iterator next(top_, error); !error && next != end(next);
       next.increment(error)) {
    const std::string name = next->path().lexically_relative(top_);
    if (std::ranges::binary_search(known, std::string_view(name))) continue;
    next.disable_recursion_pending();
    if (!remove_entry(next->path())) {
      return fail(ErrorCode::kSystem, "something has added " + name + " to it in /dev/shm");
    }
  }
  return {};
}

// An entry that root has taken for itself can still be read.
Result<> DatasetTree::make_immutable() const {
  for (std::size_t i = 0; i <= paths_.size(); ++i) {
    const fs::path own = i == 0 ? top_ : path(i - 1);
    if (!os::set_immutable(own, true) && errno != EPERM) return cannot_make(own);
  }
  return {};
}

}  // namespace plasmid
