#include "os/open_files.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <csignal>

#include "os/fd.h"

namespace plasmid::os {
namespace {

// The kernel grants a write lease only on a file that nobody else has open. The lease ends with the
// descriptor. An open that comes meanwhile sends a signal, which must be one that is ignored.
std::uint64_t size_if_open(const std::filesystem::path& path) {
  const Fd file(open(path.c_str(), O_RDONLY | O_NOFOLLOW | O_NONBLOCK | O_CLOEXEC));
  if (!file || fcntl(file.get(), F_SETSIG, SIGURG) != 0) return 0;
  if (fcntl(file.get(), F_SETLEASE, F_WRLCK) == 0 || errno != EAGAIN) return 0;
  struct stat status{};
  return fstat(file.get(), &status) == 0 ? status.st_size : 0;
}

}  // namespace

bool has_open_files(const std::filesystem::path& directory, std::uint64_t bytes) {
  std::uint64_t held = 0;
  std::error_code error;
  for (std::filesystem::recursive_directory_iterator next(directory, error);
       !error && next != end(next) && held <= bytes; next.increment(error)) {
    std::error_code unknown;
    if (next->is_symlink(unknown) || !next->is_regular_file(unknown)) continue;
    held += size_if_open(next->path());
  }
  return held > bytes;
}

}  // namespace plasmid::os
