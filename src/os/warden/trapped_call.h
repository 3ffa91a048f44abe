// A few system calls of other processes, which a seccomp filter holds until they are answered.
// A signal can fail such a call with EINTR, so only rare ones are trapped. See journal/warden.md.
#pragma once

#include <linux/filter.h>
#include <sys/types.h>

#include <array>
#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "os/fd.h"

namespace plasmid::os {

class CallFilter {
 public:
  CallFilter();

  // For this thread and all that it starts. Gives the descriptor on which their calls arrive, or
  // nothing, with errno. It may be called between fork and exec.
  Fd install() const noexcept;

 private:
  std::vector<sock_filter> program_;
};

class TrappedCall {
 public:
  enum class Kind : std::uint8_t { kStat, kStatx, kOpen, kLock };
  struct Form;

  // Nothing if the caller has gone or was interrupted.
  static std::optional<TrappedCall> receive(int listener);

  Kind kind() const;
  pid_t caller() const { return caller_; }
  // The group or the size, or else an argument that comes so many places before it.
  std::uint64_t argument(int before = 0) const;
  // The file that the call is about, opened with O_PATH.
  Fd target() const;

  // Of the caller's memory. Each is cut short where that cannot be read.
  std::string bytes_at(std::uint64_t address, std::size_t size) const;
  std::string text_at(std::uint64_t address) const;
  // The path of an entry in the caller's directory of /proc.
  std::string proc(std::string_view entry) const;

  // The call goes on to the kernel, or else ends with this errno, which may be zero.
  void answer(std::optional<int> error) const;
  // In place of the caller's descriptor, or with -1 as the call's result.
  void hand_over(const Fd& file, int number) const;
  bool is_waiting() const;

 private:
  int listener_ = -1;
  std::uint64_t id_ = 0;
  pid_t caller_ = 0;
  const Form* form_ = nullptr;
  std::array<std::uint64_t, 6> arguments_{};
};

}  // namespace plasmid::os
