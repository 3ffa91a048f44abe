#include "os/warden/masters.h"

#include <linux/magic.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <sys/vfs.h>

#include <filesystem>

namespace plasmid::os {

void answer_for_master(const TrappedCall& call) {
  using enum TrappedCall::Kind;
  const Fd copy = call.target();
  struct statfs about{};
  struct stat shown{};
  struct stat status{};
  std::error_code error;
  if (fstatfs(copy.get(), &about) != 0 || about.f_type != TMPFS_MAGIC ||
      (about.f_flags & ST_RDONLY) == 0) {
    return call.answer(std::nullopt);
  }
  const std::string master = std::filesystem::read_symlink(copy.path(), error);
  if (lstat(master.c_str(), &status) != 0 || fstat(copy.get(), &shown) != 0)
    return call.answer(std::nullopt);
  const auto give = [&](const auto& result, std::uint64_t address) {
    const Fd memory(open(call.proc("mem").c_str(), O_WRONLY | O_CLOEXEC));
    call.answer(
        pwrite(memory.get(), &result, sizeof result, static_cast<off_t>(address)) < 0 ? EFAULT : 0);
  };
  if (call.kind() == kStat) return give(status, call.argument());
  if (struct statx more{}; call.kind() == kStatx) {
    statx(AT_FDCWD, master.c_str(), AT_SYMLINK_NOFOLLOW, STATX_BASIC_STATS, &more);
    return give(more, call.argument(-3));
  }
  const bool is_fresh =
      status.st_size == shown.st_size && status.st_mtim.tv_nsec == shown.st_mtim.tv_nsec;
  if (!S_ISREG(status.st_mode) || (call.kind() == kOpen && is_fresh))
    return call.answer(std::nullopt);
  const Fd file(open(master.c_str(), O_RDONLY | O_CLOEXEC));
  if (call.kind() == kOpen) return call.hand_over(file, -1);
  call.hand_over(file, static_cast<int>(call.argument(1)));
  call.answer(std::nullopt);
}

}  // namespace plasmid::os
