// File descriptors, and the few operations on plain files that several modules share.
#pragma once

#include <fcntl.h>
#include <unistd.h>

#include <cerrno>
#include <string>
#include <string_view>
#include <system_error>
#include <utility>

#include "base/bytes.h"
#include "plasmid/error.h"

namespace plasmid::os {

// Fills those of descriptors 0 to 2 that are closed with placeholders, which can be neither read
// nor written, and which no program inherits. Otherwise a message for standard error would be
// written into whichever file was opened next, such as the store.
void occupy_standard_descriptors();

// A file descriptor that closes itself. It is never one of the three standard ones, even in a
// program that closes those after occupy_standard_descriptors().
class Fd {
 public:
  Fd() = default;
  explicit Fd(int fd) : fd_(fd) {
    if (fd < 0 || fd > STDERR_FILENO) return;
    const int moved = fcntl(fd, F_DUPFD_CLOEXEC, STDERR_FILENO + 1);
    close();
    fd_ = moved;
  }
  Fd(Fd&& other) noexcept : fd_(std::exchange(other.fd_, -1)) {}
  Fd& operator=(Fd&& other) noexcept {
    std::swap(fd_, other.fd_);
    other.close();
    return *this;
  }
  ~Fd() { close(); }

  explicit operator bool() const { return fd_ >= 0; }
  int get() const { return fd_; }
  // In this process it leads to this very file, whatever has become of the file's name.
  std::string path() const { return "/proc/self/fd/" + std::to_string(fd_); }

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
inline tl::unexpected<Error> last_error(std::string_view attempt) {
  const std::string reason = std::generic_category().message(errno);
  return fail(ErrorCode::kSystem, "cannot " + std::string(attempt) + ": " + reason);
}

// The call may be repeated later. A kernel that is short of memory has not broken the connection.
inline bool would_block() {
  return errno == EAGAIN || errno == EINTR || errno == ENOBUFS || errno == ENOMEM;
}
inline bool is_out_of_descriptors() { return errno == EMFILE || errno == ENFILE; }

// Gives the range its blocks or pages, so that no write to it can fail for want of them. On failure
// it is false, and errno says why.
inline bool allocate_range(int file, Extent range) {
  return fallocate(file, 0, static_cast<off_t>(range.offset), static_cast<off_t>(range.length)) ==
         0;
}

// Gives back the range's blocks or pages, if the file system can. The file keeps its size.
inline void punch_hole(int file, Extent range) {
  fallocate(file, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, static_cast<off_t>(range.offset),
            static_cast<off_t>(range.length));
}

// Writes at the file's position. On failure it is false, and errno says why.
inline bool write_all(int file, Bytes bytes) {
  while (!bytes.empty()) {
    const ssize_t count = write(file, bytes.data(), bytes.size());
    if (count < 0 && errno != EINTR) return false;
    bytes = bytes.subspan(std::max<ssize_t>(count, 0));
  }
  return true;
}

}  // namespace plasmid::os
