#pragma once

#include <unistd.h>

#include <cerrno>
#include <string_view>
#include <utility>

#include "plasmid/error.h"

namespace plasmid::os {

// A file descriptor that closes itself.
class Fd {
 public:
  Fd() = default;
  explicit Fd(int fd) : fd_(fd) {}
  Fd(Fd&& other) noexcept : fd_(std::exchange(other.fd_, -1)) {}
  Fd& operator=(Fd&& other) noexcept {
    std::swap(fd_, other.fd_);
    other.close();
    return *this;
  }
  ~Fd() { close(); }

  explicit operator bool() const { return fd_ >= 0; }
  int get() const { return fd_; }

 private:
  // Keeps errno, so that a failed step can be reported after what it left has been cleaned up.
  void close() {
    if (fd_ < 0) return;
    const int saved = errno;
    ::close(std::exchange(fd_, -1));
    errno = saved;
  }

  int fd_ = -1;
};

// "cannot <attempt>: <what errno says>"
tl::unexpected<Error> last_error(std::string_view attempt);

inline bool would_block() { return errno == EAGAIN || errno == EINTR; }
inline bool is_out_of_descriptors() { return errno == EMFILE || errno == ENFILE; }

}  // namespace plasmid::os
