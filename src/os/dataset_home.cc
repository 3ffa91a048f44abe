#include "os/dataset_home.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/file.h>
#include <sys/stat.h>

#include <cstdio>
#include <cstdlib>
#include <thread>
#include <vector>

#include "os/immutable.h"

namespace plasmid::os {
namespace {

namespace fs = std::filesystem;

constexpr const char* kParent = "/dev/shm";
constexpr std::string_view kPrefix = "plasmid-datasets-";
constexpr std::string_view kBeingRemoved = "removed-";

Fd open_directory(const fs::path& path, int parent = AT_FDCWD) {
  return Fd(openat(parent, path.c_str(), O_RDONLY | O_DIRECTORY | O_NOFOLLOW | O_CLOEXEC));
}

bool is_named_in(int parent, const fs::path& path, const Fd& directory) {
  struct stat named{};
  struct stat held{};
  return fstatat(parent, path.c_str(), &named, AT_SYMLINK_NOFOLLOW) == 0 &&
         fstat(directory.get(), &held) == 0 && named.st_dev == held.st_dev &&
         named.st_ino == held.st_ino;
}

// Empty, with errno, unless the directory still has its name once it is locked. One that has taken
// the name meanwhile counts as locked by another.
Fd lock_directory(const fs::path& path, int how, int parent = AT_FDCWD) {
  Fd directory = open_directory(path, parent);
  if (!directory || flock(directory.get(), how | LOCK_NB) != 0) return {};
  errno = EWOULDBLOCK;
  return is_named_in(parent, path, directory) ? std::move(directory) : Fd();
}

// No worker can begin to keep the dataset's directory while the descriptor is open. Empty, with
// errno, if one keeps it already.
Fd lock_unless_kept(const fs::path& path) { return lock_directory(path, LOCK_EX); }

bool is_named_as_home(const fs::path& path) {
  return path.parent_path() == kParent && path.filename().string().starts_with(kPrefix);
}

// A home's name ends with this digest of its own inode, which proves that a node made it. A cleaner
// could take a file that said so, and a user's copy of the directory would have that too.
std::string proof_of_home(const Fd& directory) {
  struct stat status{};
  fstat(directory.get(), &status);
  return fmt::format("-{:016x}", checksum_of(bytes_of(status.st_ino)));
}

// Another user could have moved one of the owner's directories here, if that user can write to it.
bool is_changed_only_by(uid_t user, const Fd& directory) {
  struct stat status{};
  return fstat(directory.get(), &status) == 0 && status.st_uid == user &&
         (status.st_mode & (S_IWGRP | S_IWOTH)) == 0;
}

// Whole paths would take more heap than a dataset's room allows for.
std::vector<std::string> names_in(const fs::path& directory) {
  std::vector<std::string> names;
  std::error_code error;
  for (fs::directory_iterator next(directory, error); !error && next != end(next);
       next.increment(error)) {
    names.push_back(next->path().filename());
  }
  return names;
}

// Repeats a change to `path` that failed because the entry was immutable. False, with errno, if the
// change still fails.
template <class Change>
bool change_even_if_immutable(const fs::path& path, Change change) {
  return change() == 0 ||
         (errno == EPERM && !is_mount_point(path) && set_immutable(path, false) && change() == 0);
}

// A worker that has just been told the name must not find a part of the tree under it, if some
// entry cannot be removed or this process is killed. Gives the tree's path from now on.
fs::path give_up_name(const fs::path& tree) {
  const std::string name = tree.filename();
  if (name.starts_with(kBeingRemoved)) return tree;
  const fs::path other = tree.parent_path() / (std::string(kBeingRemoved) + name);
  const bool is_renamed = change_even_if_immutable(tree, [&] {
    return renameat2(AT_FDCWD, tree.c_str(), AT_FDCWD, other.c_str(), RENAME_NOREPLACE);
  });
  return is_renamed ? other : tree;
}

void remove_home(const fs::path& path, const Fd& directory) {
  for (const std::string& name : names_in(directory.path())) {
    const fs::path entry = directory.path() + '/' + name;
    if (unlink(entry.c_str()) != 0) remove_unless_kept(entry);
  }
  if (is_named(path, directory)) rmdir(path.c_str());
}

constexpr std::string_view kUnready = ".plasmid-XXXXXX";
constexpr std::size_t kRandomLetters = 6;

// Those of nodes that were killed while making theirs. They are empty, and no other is removed.
void sweep_unready_homes() {
  for (const std::string& name : names_in(kParent)) {
    const fs::path path = fs::path(kParent) / name;
    const std::string_view prefix = kUnready.substr(0, kUnready.size() - kRandomLetters);
    if (name.size() != kUnready.size() || !name.starts_with(prefix)) continue;
    const Fd ended = lock_directory(path, LOCK_SH);
    if (ended && is_changed_only_by(geteuid(), ended)) rmdir(path.c_str());
  }
}

}  // namespace

Result<DatasetHome> DatasetHome::create(std::optional<gid_t> group) {
  // A sweep may remove the directory before it is locked, and every node on the machine sweeps.
  constexpr int kMostTries = 100;
  Result<DatasetHome> home = try_to_create(group);
  for (int tries = 1; !home && tries < kMostTries; ++tries) home = try_to_create(group);
  return home;
}

// It gets the name that workers accept only once it is locked.
Result<DatasetHome> DatasetHome::try_to_create(std::optional<gid_t> group) {
  std::string unready = fs::path(kParent) / kUnready;
  if (mkdtemp(unready.data()) == nullptr) return last_error("make a directory in /dev/shm");
  fs::path path = fs::path(kParent) / kPrefix;
  path += unready.substr(unready.size() - kRandomLetters);
  Fd lock = lock_directory(unready, LOCK_EX);
  if (lock) path += proof_of_home(lock);
  if (lock && is_changed_only_by(geteuid(), lock) &&
      (!group || (fchown(lock.get(), -1, *group) == 0 && fchmod(lock.get(), 0750) == 0)) &&
      renameat2(AT_FDCWD, unready.c_str(), AT_FDCWD, path.c_str(), RENAME_NOREPLACE) == 0) {
    return DatasetHome(std::move(path), std::move(lock));
  }
  auto error = last_error("make " + path.string());
  rmdir(unready.c_str());
  return error;
}

Result<DatasetHome> DatasetHome::open(const fs::path& path, uid_t user) {
  const auto refuse = [&] {
    return fail(ErrorCode::kSystem, path.string() + " is not the node's own directory of datasets");
  };
  if (!is_named_as_home(path)) return refuse();
  Fd directory = open_directory(path);
  if (!directory && errno == ENOENT) {
    return fail(ErrorCode::kSystem,
                path.string() +
                    " is missing: the node has ended, something has cleaned /dev/shm, "
                    "or this process has another /dev/shm");
  }
  if (!directory) return last_error("open " + path.string());
  if (!is_changed_only_by(user, directory)) return refuse();
  return DatasetHome(path, std::move(directory));
}

std::vector<fs::path> DatasetHome::list() {
  std::vector<fs::path> homes;
  for (const std::string& name : names_in(kParent)) {
    const fs::path path = fs::path(kParent) / name;
    if (is_named_as_home(path)) homes.push_back(path);
  }
  return homes;
}

fs::path DatasetHome::own_path() const { return directory_.path(); }

bool DatasetHome::is_in_place() const { return is_named(path_, directory_); }

// The node takes lock_unless_kept() for a moment.
Fd DatasetHome::keep(const fs::path& name) const {
  constexpr int kMostTries = 500;
  Fd lock = lock_directory(name, LOCK_SH, directory_.get());
  for (int tries = 1; !lock && errno == EWOULDBLOCK && tries < kMostTries; ++tries) {
    std::this_thread::sleep_for(std::chrono::milliseconds(1));
    lock = lock_directory(name, LOCK_SH, directory_.get());
  }
  return lock;
}

Fd DatasetHome::open_to_fill(const fs::path& name) const {
  constexpr int kFlags = O_WRONLY | O_NOFOLLOW | O_NONBLOCK | O_NOCTTY | O_CLOEXEC;
  Fd file(openat(directory_.get(), name.c_str(), kFlags));
  struct stat opened{};
  struct stat home{};
  if (!file || fstat(file.get(), &opened) != 0 || fstat(directory_.get(), &home) != 0) return {};
  if (S_ISREG(opened.st_mode) && opened.st_uid == home.st_uid) return file;
  errno = EPERM;
  return {};
}

bool is_named(const fs::path& path, const Fd& directory) {
  return is_named_in(AT_FDCWD, path, directory);
}

// Before Linux 5.8 there is no such flag, and a mount of the same filesystem goes unseen.
bool is_mount_point(const fs::path& path) {
  constexpr std::uint64_t kMountRoot = 0x2000;
  struct statx own{};
  struct statx above{};
  if (statx(AT_FDCWD, path.c_str(), AT_SYMLINK_NOFOLLOW, 0, &own) != 0) return false;
  if ((own.stx_attributes_mask & kMountRoot) != 0) return (own.stx_attributes & kMountRoot) != 0;
  return statx(AT_FDCWD, path.parent_path().c_str(), 0, 0, &above) == 0 &&
         (own.stx_dev_major != above.stx_dev_major || own.stx_dev_minor != above.stx_dev_minor);
}

bool is_kept(const fs::path& path) { return !lock_unless_kept(path) && errno != ENOENT; }

bool remove_tree(const fs::path& directory) {
  if (is_mount_point(directory)) return false;
  change_even_if_immutable(directory, [&] { return chmod(directory.c_str(), S_IRWXU); });
  for (const std::string& name : names_in(directory)) {
    const fs::path path = directory / name;
    const bool is_gone = change_even_if_immutable(path, [&] { return unlink(path.c_str()); });
    if (!is_gone && errno == EISDIR) remove_tree(path);
  }
  return rmdir(directory.c_str()) == 0;
}

bool remove_unless_kept(const fs::path& path) {
  const Fd lock = lock_unless_kept(path);
  if (lock) remove_tree(give_up_name(path));
  return lock || errno == ENOENT;
}

void sweep_datasets() {
  for (const fs::path& home : DatasetHome::list()) sweep_datasets(home);
  sweep_unready_homes();
}

bool sweep_datasets(const fs::path& home) {
  if (!is_named_as_home(home)) return false;
  const Fd ended = lock_directory(home, LOCK_SH);
  if (!ended) return is_out_of_descriptors();
  if (!is_changed_only_by(geteuid(), ended) || !home.native().ends_with(proof_of_home(ended))) {
    return false;
  }
  remove_home(home, ended);
  return is_named(home, ended);
}

}  // namespace plasmid::os
