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

// REQUIRES: `link` is in /proc/self/fd.
int flags_of(const fs::path& link) {
  return fcntl(static_cast<int>(std::strtol(link.filename().c_str(), nullptr, 10)), F_GETFL);
}

bool is_ring(const fs::path& link) {
  std::error_code ignored;
  return fs::read_symlink(link, ignored) == "anon_inode:[io_uring]";
}

// Root's buffers do not count towards VmPin. A ring that is busy tells nothing, and may have some.
bool is_ring_with_buffers(const fs::path& link) {
  if (!is_ring(link)) return false;
  std::ifstream info(link.parent_path().parent_path() / "fdinfo" / link.filename());
  for (std::string line; std::getline(info, line);) {
    if (line == "UserBufs:\t0") return false;
  }
  return true;
}

// Of another user's process, only VmPin can be seen.
bool has_registered_buffers(const fs::path& process) {
  if (read_kibibytes((process / "status").c_str(), "VmPin:").value_or(0) > 0) return true;
  std::error_code error;
  fs::directory_iterator entry(process / "fd", error);
  for (; !error && entry != end(entry); entry.increment(error)) {
    if (is_ring_with_buffers(entry->path())) return true;
  }
  return false;
}

// A buffer's line is "INDEX: 0xADDRESS/LENGTH".
bool lists_a_buffer_in(const fs::path& ring, Bytes addresses) {
  const auto first = reinterpret_cast<std::uintptr_t>(addresses.data());
  std::ifstream info("/proc/self/fdinfo" / ring.filename());
  for (std::string line; std::getline(info, line);) {
    const std::size_t at = line.find(": 0x");
    if (at == std::string::npos) continue;
    char* rest = nullptr;
    const std::uint64_t start = std::strtoull(&line[at + 2], &rest, 16);
    const std::uint64_t length = *rest == '/' ? std::strtoull(rest + 1, nullptr, 10) : 0;
    if (length > 0 && start < first + addresses.size() && first < start + length) return true;
  }
  return false;
}

}  // namespace

DirectIoWatch::DirectIoWatch() : blocks_read_(blocks_read()) {}

bool DirectIoWatch::may_have_pinned_pages() const {
  if (read_kibibytes("/proc/self/status", "VmPin:").value_or(0) > 0) return true;
  const bool has_read = blocks_read() != blocks_read_;
  std::error_code error;
  fs::directory_iterator entry("/proc/self/fd", error);
  for (; !error && entry != end(entry); entry.increment(error)) {
    const int flags = flags_of(entry->path());
    if (has_read && flags >= 0 && (flags & O_DIRECT) != 0) return true;
    if (flags == O_RDWR && is_ring_with_buffers(entry->path())) return true;
  }
  return error && has_read;
}

bool is_registered_with_a_ring(Bytes addresses) {
  std::error_code error;
  fs::directory_iterator entry("/proc/self/fd", error);
  for (; !error && entry != end(entry); entry.increment(error)) {
    const fs::path& link = entry->path();
    if (flags_of(link) == O_RDWR && is_ring(link) && lists_a_buffer_in(link, addresses))
      return true;
  }
  return false;
}

bool machine_counts_pinned_pages() {
  std::ifstream counts("/proc/vmstat");
  std::string name;
  std::uint64_t acquired = 0;
  for (std::uint64_t count = 0; counts >> name >> count;) {
    if (name == "nr_foll_pin_acquired") acquired = count;
    if (name == "nr_foll_pin_released") return count != acquired;
  }
  return false;
}

bool has_anybody_registered_buffers(Time until) {
  if (has_registered_buffers("/proc/self")) return true;
  std::error_code error;
  fs::directory_iterator entry("/proc", error);
  for (; !error && entry != end(entry) && now() < until; entry.increment(error)) {
    const char first = entry->path().filename().native().front();
    if (first >= '1' && first <= '9' && has_registered_buffers(entry->path())) return true;
  }
  return (error || entry != end(entry)) && machine_counts_pinned_pages();
}

}  // namespace plasmid::os
