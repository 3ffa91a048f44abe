#include "datasets/client/apart.h"

#include <sched.h>
#include <sys/syscall.h>

#include <atomic>
#include <future>

#include "os/file_locks.h"
#include "os/process.h"

namespace plasmid {
namespace {

// glibc 2.28, which the wheel supports, knows nothing of this call of Linux 5.9.
constexpr long kCloseRange = 436;
constexpr unsigned kUnshareFirst = 2;

constexpr Duration kBetweenSteps = std::chrono::milliseconds(2);

// A container may allow only one of the two calls. The new table must not keep open what the
// program closes meanwhile.
bool take_own_descriptors(int kept) {
  const int last = std::max(kept, STDERR_FILENO);
  if (syscall(kCloseRange, last + 1, ~0U, kUnshareFirst) != 0) return unshare(CLONE_FILES) == 0;
  if (last > STDERR_FILENO + 1) syscall(kCloseRange, STDERR_FILENO + 1, last - 1, 0);
  return true;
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
std::optional<Result<>> try_apart(int kept, const SourceStep& step,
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

Result<> run_apart(int kept, const SourceStep& step,
                   const std::function<Result<>(const SourceStep&)>& work) {
  if (std::optional<Result<>> done = try_apart(kept, step, work)) return *done;
  if (!os::FileLocks().has_record_locks(getpid())) return work(step);
  return fail(ErrorCode::kSystem,
              "cannot start a thread with descriptors of its own, and without one, reading files "
              "could end this process's locks on them");
}

}  // namespace plasmid
