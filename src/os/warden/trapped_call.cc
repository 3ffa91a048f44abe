#include "os/warden/trapped_call.h"

#include <fmt/core.h>
#include <linux/audit.h>
#include <linux/seccomp.h>
#include <sys/ioctl.h>
#include <sys/syscall.h>

#include <algorithm>
#include <climits>

#include "os/accounts.h"

namespace plasmid::os {

struct TrappedCall::Form {
  // How its first arguments name a file. With kAt, flags follow the `argument`.
  enum class Names : std::uint8_t { kDescriptor, kPath, kLink, kAt };

  std::uint32_t architecture;
  std::uint32_t number;
  Kind kind;
  Names names;
  std::uint32_t argument;
};

namespace {

// The headers that the wheel is built with know nothing of these, from Linux 5.0 to 5.19.
struct CallNotice {
  std::uint64_t id;
  std::uint32_t pid;
  std::uint32_t flags;
  seccomp_data data;
};
struct CallAnswer {
  std::uint64_t id;
  std::int64_t value;
  std::int32_t error;
  std::uint32_t goes_on;
};
constexpr auto kReceiveCall = _IOWR('!', 0, CallNotice);
constexpr auto kAnswerCall = _IOWR('!', 1, CallAnswer);
constexpr auto kIsCallWaiting = _IOW('!', 2, std::uint64_t);
constexpr std::uint32_t kTrapCall = 0x7fc00000;
constexpr unsigned kKeepSpeculation = 1U << 2;
constexpr unsigned kWithListener = 1U << 3;
constexpr unsigned kNoSignalsOnceReceived = 1U << 5;

#if defined(__x86_64__)
constexpr std::uint32_t kNative = AUDIT_ARCH_X86_64;
#elif defined(__aarch64__)
constexpr std::uint32_t kNative = AUDIT_ARCH_AARCH64;
#else
constexpr std::uint32_t kNative = 0;
#endif

constexpr auto kCallForms = [] {
  using enum TrappedCall::Kind;
  using enum TrappedCall::Form::Names;
  // clang-format off
  return std::to_array<TrappedCall::Form>({
      {kNative, SYS_newfstatat, kStat, kAt, 2},
      {kNative, SYS_fstat, kStat, kDescriptor, 1},
      {kNative, SYS_statx, kStatx, kAt, 1},
      {kNative, SYS_openat, kOpen, kAt, 3},
      {kNative, SYS_flock, kLock, kDescriptor, 1},
      {kNative, SYS_fcntl, kLock, kDescriptor, 1},
  });
  // clang-format on
}();

sock_filter load_word(std::size_t offset) {
  return BPF_STMT(BPF_LD | BPF_W | BPF_ABS, static_cast<std::uint32_t>(offset));
}

// Of the argument that has been loaded. It skips one instruction unless the call is to be trapped.
std::vector<sock_filter> test_for(const TrappedCall::Form& form) {
  if (form.number != SYS_fcntl) return {};
  return {BPF_STMT(BPF_ALU | BPF_OR, 1), BPF_JUMP(BPF_JMP | BPF_JEQ, F_SETLKW, 0, 1)};
}

}  // namespace

CallFilter::CallFilter() {
  for (const TrappedCall::Form& form : kCallForms) {
    const std::vector<sock_filter> test = test_for(form);
    const auto skip = [&](std::size_t more) {
      return static_cast<std::uint8_t>(test.size() + more);
    };
    program_.insert(program_.end(), {load_word(offsetof(seccomp_data, arch)),
                                     BPF_JUMP(BPF_JMP | BPF_JEQ, form.architecture, 0, skip(4)),
                                     load_word(offsetof(seccomp_data, nr)),
                                     BPF_JUMP(BPF_JMP | BPF_JEQ, form.number, 0, skip(2)),
                                     load_word(offsetof(seccomp_data, args) +
                                               (form.argument * sizeof(std::uint64_t)))});
    program_.insert(program_.end(), test.begin(), test.end());
    program_.push_back(BPF_STMT(BPF_RET, kTrapCall));
  }
  program_.push_back(BPF_STMT(BPF_RET, SECCOMP_RET_ALLOW));
}

Fd CallFilter::install() const noexcept {
  errno = ENOSYS;
  if (kNative == 0) return {};
  const sock_fprog filter{static_cast<std::uint16_t>(program_.size()),
                          const_cast<sock_filter*>(program_.data())};
  const auto with = [&](unsigned more) {
    const unsigned flags = kWithListener | kKeepSpeculation | more;
    return Fd(static_cast<int>(syscall(SYS_seccomp, SECCOMP_SET_MODE_FILTER, flags, &filter)));
  };
  Fd listener = with(kNoSignalsOnceReceived);
  return listener || errno != EINVAL ? std::move(listener) : with(0);
}

std::optional<TrappedCall> TrappedCall::receive(int listener) {
  CallNotice notice{};
  if (ioctl(listener, kReceiveCall, &notice) != 0) return std::nullopt;
  TrappedCall call;
  call.listener_ = listener;
  call.id_ = notice.id;
  call.caller_ = static_cast<pid_t>(notice.pid);
  std::ranges::copy(notice.data.args, call.arguments_.begin());
  call.form_ = std::ranges::find_if(kCallForms, [&](const Form& form) {
    return form.architecture == notice.data.arch && std::cmp_equal(form.number, notice.data.nr);
  });
  if (call.form_ != kCallForms.end()) return call;
  call.answer(std::nullopt);  // The filter is of another version.
  return std::nullopt;
}

TrappedCall::Kind TrappedCall::kind() const { return form_->kind; }

std::uint64_t TrappedCall::argument(int before) const {
  return arguments_.at(form_->argument - before);
}

std::string TrappedCall::proc(std::string_view entry) const {
  return fmt::format("/proc/{}/{}", caller_, entry);
}

Fd TrappedCall::target() const {
  using enum Form::Names;
  constexpr std::string_view kSelf = "/proc/self/";
  const Form::Names names = form_->names;
  const bool has_directory = names != kPath && names != kLink;
  const int directory = has_directory ? static_cast<int>(arguments_[0]) : AT_FDCWD;
  const std::string name =
      names == kDescriptor ? "" : text_at(arguments_.at(has_directory ? 1 : 0));
  std::string path = proc(directory == AT_FDCWD ? "cwd" : fmt::format("fd/{}", directory));
  if (name.empty()) return Fd(open(path.c_str(), O_PATH | O_CLOEXEC));
  path = name.starts_with('/') ? proc("root") + name : path + '/' + name;
  if (name.starts_with(kSelf)) path = proc(name.substr(kSelf.size()));
  const bool is_of_link =
      names == kLink ||
      (names == kAt && (arguments_.at(form_->argument + 1) & AT_SYMLINK_NOFOLLOW) != 0);
  return Fd(open(path.c_str(), O_PATH | O_CLOEXEC | (is_of_link ? O_NOFOLLOW : 0)));
}

std::string TrappedCall::bytes_at(std::uint64_t address, std::size_t size) const {
  const Fd memory(open(proc("mem").c_str(), O_RDONLY | O_CLOEXEC));
  std::string bytes(size, '\0');
  const ssize_t count = pread(memory.get(), bytes.data(), size, static_cast<off_t>(address));
  bytes.resize(std::max<ssize_t>(count, 0));
  return bytes;
}

std::string TrappedCall::text_at(std::uint64_t address) const {
  const std::string bytes = bytes_at(address, PATH_MAX);
  return bytes.substr(0, bytes.find('\0'));
}

void TrappedCall::answer(std::optional<int> error) const {
  CallAnswer answer{id_, 0, -error.value_or(0), error ? 0U : 1U};
  ioctl(listener_, kAnswerCall, &answer);
}

void TrappedCall::hand_over(const Fd& file, int number) const {
  seccomp_notif_addfd order{
      id_, static_cast<__u32>(number < 0 ? SECCOMP_ADDFD_FLAG_SEND : SECCOMP_ADDFD_FLAG_SETFD),
      static_cast<__u32>(file.get()), static_cast<__u32>(std::max(number, 0)), 0};
  ioctl(listener_, SECCOMP_IOCTL_NOTIF_ADDFD, &order);
}

bool TrappedCall::is_waiting() const { return ioctl(listener_, kIsCallWaiting, &id_) == 0; }

}  // namespace plasmid::os
