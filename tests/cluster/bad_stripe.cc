// LD_PRELOAD for a node. Each time its first stripe has brought 300 KB, that connection breaks, or
// with STRIPE_FAULT=stall loses all further bytes. Each fault adds a byte to the file STRIPE_LOG.
#include <dlfcn.h>
#include <fcntl.h>
#include <sys/socket.h>
#include <unistd.h>

#include <atomic>
#include <cerrno>
#include <cstdlib>
#include <string_view>

namespace {

constexpr std::string_view kMagic = "PLSM";
constexpr std::size_t kPurposeAt = 7;
constexpr char kFirstStripe = 33;
constexpr ssize_t kSoundBytes = 300'000;

std::atomic<int> stripe = -1;
std::atomic<ssize_t> brought = 0;

template <class Function>
Function* real(Function* /*like*/, const char* name) {
  return reinterpret_cast<Function*>(dlsym(RTLD_NEXT, name));
}

}  // namespace

extern "C" ssize_t send(int fd, const void* bytes, std::size_t size, int flags) {
  const std::string_view sent(static_cast<const char*>(bytes), size);
  if (size > kPurposeAt && sent.substr(0, kMagic.size()) == kMagic &&
      sent[kPurposeAt] == kFirstStripe) {
    brought = 0;
    stripe = fd;
  }
  return real(send, "send")(fd, bytes, size, flags);
}

extern "C" int close(int fd) {
  if (fd == stripe) stripe = -1;
  return real(close, "close")(fd);
}

extern "C" ssize_t recvmsg(int fd, msghdr* message, int flags) {
  static const auto receive = real(recvmsg, "recvmsg");
  const ssize_t count = receive(fd, message, flags);
  if (fd != stripe || count <= 0) return count;
  const ssize_t before = brought.fetch_add(count);
  if (before + count < kSoundBytes) return count;
  if (before < kSoundBytes) {
    const int log = open(std::getenv("STRIPE_LOG"), O_WRONLY | O_APPEND);
    if (write(log, "x", 1) != 1) std::abort();
    close(log);
  }
  errno = std::string_view(std::getenv("STRIPE_FAULT")) == "stall" ? EAGAIN : ECONNRESET;
  return -1;
}
