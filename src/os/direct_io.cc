#include "os/direct_io.h"

#include <fcntl.h>
#include <sys/resource.h>

#include <cstdlib>
#include <filesystem>
#include <fstream>
#include <string>

#include "os/process.h"

namespace plasmid::os {
namespace {

namespace fs = std::filesystem;

// A read is counted when it is submitted.
long blocks_read() {
  rusage usage{};
  getrusage(RUSAGE_SELF, &usage);
  return usage.ru_inblock;
}

// Root's buffers do not count towards VmPin. A ring that is busy tells nothing, and may have some.
bool is_ring_with_buffers(const fs::path& link) {
  std::error_code ignored;
  if (fs::read_symlink(link, ignored) != "anon_inode:[io_uring]") return false;
  std::ifstream info("/proc/self/fdinfo" / link.filename());
  for (std::string line; std::getline(info, line);) {
    if (line == "UserBufs:\t0") return false;
  }
  return true;
}

}  // namespace

DirectIoWatch::DirectIoWatch() : blocks_read_(blocks_read()) {}

bool DirectIoWatch::may_have_pinned_pages() const {
  if (read_kibibytes("/proc/self/status", "VmPin:").value_or(0) > 0) return true;
  const bool has_read = blocks_read() != blocks_read_;
  std::error_code error;
  fs::directory_iterator entry("/proc/self/fd", error);
  for (; !error && entry != end(entry); entry.increment(error)) {
    const auto fd = static_cast<int>(std::strtol(entry->path().filename().c_str(), nullptr, 10));
    const int flags = fcntl(fd, F_GETFL);
    if (has_read && flags >= 0 && (flags & O_DIRECT) != 0) return true;
    if (flags == O_RDWR && is_ring_with_buffers(entry->path())) return true;
  }
  return error && has_read;
}

}  // namespace plasmid::os
