#include "os/temporary_directory.h"

#include <fmt/core.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <sys/stat.h>

#include <cstdlib>

#include "os/dataset_home.h"

namespace plasmid::os {
namespace {

namespace fs = std::filesystem;

// With the number's digest in it, this is no name that a user would give a directory.
std::string file_name_of(std::uint64_t number) {
  return fmt::format("plasmid-files-{:08x}-{:016x}", checksum_of(bytes_of(number)) >> 32, number);
}

constexpr const char* kLeftLock = "left";

bool is_left_in_use(const fs::path& directory) {
  const Fd file(open((directory / kLeftLock).c_str(), O_RDWR | O_NOFOLLOW | O_CLOEXEC));
  return file ? flock(file.get(), LOCK_EX | LOCK_NB) != 0 : errno != ENOENT;
}

bool is_own_directory(const fs::path& path) {
  struct stat status{};
  return lstat(path.c_str(), &status) == 0 && S_ISDIR(status.st_mode) && status.st_uid == geteuid();
}

}  // namespace

fs::path TemporaryDirectory::default_parent() {
  const char* chosen = std::getenv("TMPDIR");  // NOLINT(concurrency-mt-unsafe)
  if (chosen == nullptr || *chosen == '\0') return "/var/tmp";
  std::error_code error;
  const bool is_shared = (fs::canonical(chosen, error) / "").native().starts_with("/dev/shm/");
  return is_shared ? "/var/tmp" : chosen;
}

Result<TemporaryDirectory> TemporaryDirectory::create(const fs::path& parent, const Name& name) {
  std::error_code error;
  const fs::path real = fs::canonical(parent, error);
  errno = error.value();
  // Another's sweep may remove the directory before it is locked, any number of times.
  while (!error) {
    const fs::path path = real / file_name_of(name.number);
    if (mkdir(path.c_str(), 0700) != 0 && errno != EEXIST) break;
    Fd lock(open(path.c_str(), O_RDONLY | O_DIRECTORY | O_NOFOLLOW | O_CLOEXEC));
    if (!lock && errno == ENOENT) continue;
    struct stat status{};
    if (!lock || fstat(lock.get(), &status) != 0) break;
    errno = EEXIST;
    if (status.st_uid != geteuid()) break;
    // A filesystem that has no locks gets no sweeps either.
    const bool was_interrupted = flock(lock.get(), LOCK_SH) != 0 && errno == EINTR;
    if (was_interrupted || !is_named(path, lock)) continue;
    sweep(parent);
    return TemporaryDirectory(path, std::move(lock), name.owner);
  }
  return last_error("make a directory in " + parent.string() + " (set $TMPDIR to use another)");
}

void TemporaryDirectory::remove(const fs::path& parent, const Name& name) {
  const fs::path path = parent / file_name_of(name.number);
  if (name.owner == getpid() && is_own_directory(path)) remove_tree(path);
}

void TemporaryDirectory::sweep(const fs::path& parent) {
  std::error_code error;
  for (fs::directory_iterator next(parent, error); !error && next != end(next);
       next.increment(error)) {
    const std::string name = next->path().filename();
    const char* digits = name.c_str() + name.rfind('-') + 1;
    if (name == file_name_of(std::strtoull(digits, nullptr, 16)) &&
        is_own_directory(next->path()) && !is_kept(next->path()) && !is_left_in_use(next->path())) {
      remove_unless_kept(next->path());
    }
  }
}

// A mapping keeps a file open, and so keeps its lock.
void TemporaryDirectory::leave() && {
  const Fd file(openat(lock_.get(), kLeftLock, O_RDWR | O_CREAT | O_CLOEXEC, 0600));
  if (flock(file.get(), LOCK_SH) != 0 ||
      mmap(nullptr, 1, PROT_NONE, MAP_SHARED, file.get(), 0) == MAP_FAILED) {
    fcntl(lock_.get(), F_DUPFD_CLOEXEC, STDERR_FILENO + 1);
  }
  lock_ = {};
}

TemporaryDirectory::~TemporaryDirectory() {
  if (lock_ && getpid() == owner_ && is_in_place()) remove_tree(path_);
}

bool TemporaryDirectory::is_in_place() const { return is_named(path_, lock_); }

}  // namespace plasmid::os
