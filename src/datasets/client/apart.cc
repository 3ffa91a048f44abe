#include "datasets/client/apart.h"

#include <sched.h>
#include <sys/syscall.h>

#include <algorithm>
#include <atomic>
#include <fstream>
#include <future>
#include <sstream>

#include "os/process.h"

namespace plasmid {
namespace {

// glibc 2.28, which the wheel supports, knows nothing of this call of Linux 5.9.
constexpr long kCloseRange = 436;
constexpr unsigned kUnshareFirst = 2;

constexpr Duration kBetweenSteps = std::chrono::milliseconds(2);

// A line is "1: POSIX  ADVISORY  WRITE 723 fe:01:1234 0 EOF". The kernel gives a page at a time,
// and skips a line if an earlier one goes in between, so the list is read twice.
bool has_record_locks() {
  for (int reading = 0; reading < 2; ++reading) {
    std::ifstream list("/proc/locks");
    for (std::string line; std::getline(list, line);) {
      std::array<std::string, 5> field;
      std::istringstream(line) >> field[0] >> field[1] >> field[2] >> field[3] >> field[4];
      if (field[1] == "POSIX" && field[4] == std::to_string(getpid())) return true;
    }
  }
  return false;
}

// The thread, and the steps that the caller has yet to take for it.
struct ApartThread {
  ApartThread() = default;
  ApartThread(const ApartThread&) = delete;
  ApartThread& operator=(const ApartThread&) = delete;
  ~ApartThread() {
    is_stopped = true;
    if (thread.joinable()) thread.join();
  }

  Result<> note_step(std::uint64_t copied) {
    bytes += copied;
    has_stepped = true;
    if (is_stopped) return fail(ErrorCode::kCancelled, "the caller has given up");
    return {};
  }

  std::atomic<std::uint64_t> bytes = 0;
  std::atomic<bool> has_stepped = false;
  std::atomic<bool> is_stopped = false;
  std::thread thread;
};

// Nothing if there can be no such thread.
std::optional<Result<>> try_apart(const std::vector<int>& kept, const SourceStep& step,
                                  const std::function<Result<>(const SourceStep&)>& work) {
  const os::Uncancellable until_it_is_joined;
  std::packaged_task<std::optional<Result<>>(ApartThread&)> task([&](ApartThread& own) {
    const SourceStep note = [&](std::uint64_t bytes) { return own.note_step(bytes); };
    return take_own_descriptors(kept) ? std::optional(work(note)) : std::nullopt;
  });
  auto outcome = task.get_future();
  ApartThread apart;
  try {
    apart.thread = os::thread_without_signals([&] { task(apart); });
  } catch (const std::system_error&) {
    return std::nullopt;
  }
  for (bool is_done = false; !is_done;) {
    is_done = outcome.wait_for(kBetweenSteps) == std::future_status::ready;
    if (!apart.has_stepped.exchange(false)) continue;  // A stalled load must look stalled.
    if (Result<> stepped = step(apart.bytes.exchange(0)); !stepped) return stepped;
  }
  return outcome.get();
}

}  // namespace

// A container may allow only one of the two calls. The new table must not keep open what the
// program closes meanwhile.
bool take_own_descriptors(std::vector<int> kept) {
  std::ranges::sort(kept);
  if (syscall(kCloseRange, kept.empty() ? 0 : kept.back() + 1, ~0U, kUnshareFirst) == 0) {
    for (int next = 0; const int one : kept) {
      if (one > next) syscall(kCloseRange, next, one - 1, 0);
      next = std::max(next, one + 1);
    }
    return true;
  }
  if (unshare(CLONE_FILES) != 0) return false;
  std::vector<int> all;
  std::error_code error;
  for (const auto& open : std::filesystem::directory_iterator("/proc/thread-self/fd", error)) {
    all.push_back(std::stoi(open.path().filename()));
  }
  for (const int one : all) {
    if (!std::ranges::binary_search(kept, one)) syscall(SYS_close, one);
  }
  return true;
}

Result<> run_apart(std::vector<int> kept, const SourceStep& step,
                   const std::function<Result<>(const SourceStep&)>& work) {
  kept.insert(kept.end(), {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO});
  if (std::optional<Result<>> done = try_apart(kept, step, work)) return *done;
  if (!has_record_locks()) return work(step);
  return fail(ErrorCode::kSystem,
              "cannot start a thread with descriptors of its own, and without one, reading files "
              "could end this process's locks on them");
}

}  // namespace plasmid
