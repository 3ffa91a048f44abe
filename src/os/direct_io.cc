#include "os/direct_io.h"

#include <fcntl.h>

#include <algorithm>
#include <filesystem>
#include <fstream>
#include <string>
#include <thread>

#include "os/fd.h"
#include "os/process.h"

namespace plasmid::os {
namespace {

namespace fs = std::filesystem;

constexpr Duration kBetweenLooks = std::chrono::milliseconds(20);

struct PinCounts {
  std::uint64_t acquired = 0;
  std::uint64_t released = 0;
};

PinCounts pin_counts() {
  PinCounts counts;
  std::ifstream lines("/proc/vmstat");
  std::string name;
  for (std::uint64_t count = 0; lines >> name >> count;) {
    if (name == "nr_foll_pin_acquired") counts.acquired = count;
    if (name == "nr_foll_pin_released") counts.released = count;
  }
  return counts;
}

// Has every core report its counts now, which only root may.
bool collect_counts() {
  const Fd file(open("/proc/sys/vm/stat_refresh", O_RDONLY | O_CLOEXEC));
  char ignored = 0;
  return file && read(file.get(), &ignored, 1) >= 0;
}

// A core reports once in each interval, by a timer that is rounded to whole seconds.
Duration lag_of_counts() {
  unsigned interval = 0;
  std::ifstream("/proc/sys/vm/stat_interval") >> interval;
  return std::chrono::seconds(std::max(interval, 1U)) + std::chrono::milliseconds(1500);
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

}  // namespace

bool machine_counts_pinned_pages() {
  const PinCounts counts = pin_counts();
  return counts.acquired != counts.released;
}

// The counts only rise. So if no more pins had been acquired by a moment, counting those that were
// reported late, than were known to have been released at that moment, then none was held.
Result<bool> may_any_page_be_pinned(const std::function<Result<>()>& step) {
  const bool is_exact = collect_counts();
  const std::uint64_t released = pin_counts().released;
  const Time all_reported = now() + (is_exact && collect_counts() ? Duration() : lag_of_counts());
  while (true) {
    const bool is_last_look = now() >= all_reported;
    if (pin_counts().acquired != released) return true;
    if (is_last_look) return false;
    std::this_thread::sleep_for(kBetweenLooks);
    if (auto stepped = step(); !stepped) return fail(stepped.error());
  }
}

bool has_anybody_registered_buffers(Time until) {
  if (has_registered_buffers("/proc/self")) return true;
  std::error_code error;
  fs::directory_iterator entry("/proc", error);
  for (; !error && entry != end(entry) && now() < until; entry.increment(error)) {
    const char first = entry->path().filename().native().front();
    if (first >= '1' && first <= '9' && has_registered_buffers(entry->path())) return true;
  }
  return false;
}

}  // namespace plasmid::os
