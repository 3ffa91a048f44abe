#include "os/temporary_directory.h"

#include <sys/file.h>
#include <sys/stat.h>

#include <cstdlib>

#include "os/dataset_home.h"

namespace plasmid::os {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kScratchName = "plasmid-files-XXXXXX";
constexpr std::string_view kScratchPrefix = kScratchName.substr(0, kScratchName.find('X'));

}  // namespace

fs::path TemporaryDirectory::default_parent() {
  const char* chosen = std::getenv("TMPDIR");  // NOLINT(concurrency-mt-unsafe)
  if (chosen == nullptr || *chosen == '\0') return "/var/tmp";
  std::error_code error;
  const bool is_shared = (fs::canonical(chosen, error) / "").native().starts_with("/dev/shm/");
  return is_shared ? "/var/tmp" : chosen;
}

Result<TemporaryDirectory> TemporaryDirectory::create(const fs::path& parent) {
  sweep(parent);
  std::error_code error;
  const fs::path real = fs::canonical(parent, error);
  errno = error.value();
  // Another process's sweep may remove the directory before it is locked.
  for (int tries = 0; !error && tries < 5; ++tries) {
    std::string path = real / kScratchName;
    if (mkdtemp(path.data()) == nullptr) break;
    Fd lock(open(path.c_str(), O_RDONLY | O_DIRECTORY | O_NOFOLLOW | O_CLOEXEC));
    // A filesystem that has no locks gets no sweeps either.
    const bool is_swept = !lock || (flock(lock.get(), LOCK_SH | LOCK_NB) != 0 && would_block());
    if (!is_swept && is_named(path, lock)) return TemporaryDirectory(path, std::move(lock));
  }
  return last_error("make a directory in " + parent.string() + " (set $TMPDIR to use another)");
}

void TemporaryDirectory::sweep(const fs::path& parent) {
  std::error_code error;
  for (fs::directory_iterator next(parent, error); !error && next != end(next);
       next.increment(error)) {
    const std::string name = next->path().filename();
    struct stat status{};
    if (name.size() == kScratchName.size() && name.starts_with(kScratchPrefix) &&
        lstat(next->path().c_str(), &status) == 0 && status.st_uid == geteuid()) {
      remove_unless_kept(next->path());
    }
  }
}

TemporaryDirectory::~TemporaryDirectory() {
  if (!lock_ || getpid() != creator_ || !is_in_place()) return;
  flock(lock_.get(), LOCK_UN);  // A forked child may have the descriptor too.
  remove_unless_kept(path_);
}

bool TemporaryDirectory::is_in_place() const { return is_named(path_, lock_); }

}  // namespace plasmid::os
