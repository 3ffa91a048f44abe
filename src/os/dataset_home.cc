#include "os/dataset_home.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>

#include <cstdlib>
#include <vector>

namespace plasmid::os {
namespace {

namespace fs = std::filesystem;

constexpr const char* kParent = "/dev/shm";
constexpr std::string_view kPrefix = "plasmid-datasets-";

Fd lock_directory(const fs::path& path, int how) {
  Fd directory(open(path.c_str(), O_RDONLY | O_DIRECTORY | O_NOFOLLOW | O_CLOEXEC));
  return directory && flock(directory.get(), how | LOCK_NB) == 0 ? std::move(directory) : Fd();
}

std::vector<fs::directory_entry> entries_of(const fs::path& directory) {
  std::vector<fs::directory_entry> entries;
  std::error_code error;
  for (fs::directory_iterator next(directory, error); !error && next != end(next);
       next.increment(error)) {
    entries.push_back(*next);
  }
  return entries;
}

void remove_tree(const fs::path& directory) {
  chmod(directory.c_str(), S_IRWXU);
  for (const fs::directory_entry& entry : entries_of(directory)) {
    if (unlink(entry.path().c_str()) != 0 && errno == EISDIR) remove_tree(entry.path());
  }
  rmdir(directory.c_str());
}

}  // namespace

// It gets the name that sweeps look for only once it is locked.
Result<DatasetHome> DatasetHome::create(std::optional<gid_t> group) {
  constexpr std::size_t kRandomLetters = 6;
  std::string unready = fs::path(kParent) / ".plasmid-XXXXXX";
  if (mkdtemp(unready.data()) == nullptr) return last_error("make a directory in /dev/shm");
  fs::path path = fs::path(kParent) / kPrefix;
  path += unready.substr(unready.size() - kRandomLetters);
  Fd lock = lock_directory(unready, LOCK_EX);
  if (lock && (!group || (fchown(lock.get(), -1, *group) == 0 && fchmod(lock.get(), 0750) == 0)) &&
      renameat2(AT_FDCWD, unready.c_str(), AT_FDCWD, path.c_str(), RENAME_NOREPLACE) == 0) {
    return DatasetHome(std::move(path), std::move(lock));
  }
  auto error = last_error("make " + path.string());
  rmdir(unready.c_str());
  return error;
}

Fd keep_directory(const fs::path& path) {
  Fd lock = lock_directory(path, LOCK_SH);
  return lock && access(path.c_str(), F_OK) == 0 ? std::move(lock) : Fd();
}

bool remove_unless_kept(const fs::path& path) {
  const Fd lock = lock_directory(path, LOCK_EX);
  if (lock) remove_tree(path);
  return lock || errno == ENOENT;
}

void sweep_datasets() {
  for (const fs::directory_entry& entry : entries_of(kParent)) {
    if (entry.path().filename().string().starts_with(kPrefix)) sweep_datasets(entry.path());
  }
}

// Another user could have moved one of our directories here, if that user can write to it.
void sweep_datasets(const fs::path& home) {
  const Fd ended = lock_directory(home, LOCK_SH);
  struct stat status{};
  if (!ended || fstat(ended.get(), &status) != 0 || status.st_uid != geteuid() ||
      (status.st_mode & (S_IWGRP | S_IWOTH)) != 0) {
    return;
  }
  for (const fs::directory_entry& entry : entries_of(home)) remove_unless_kept(entry.path());
  rmdir(home.c_str());
}

}  // namespace plasmid::os
