// An LD_PRELOAD library that records where the bytes that cross a process's TCP sockets come from
// and go to. It appends lines to the file $SOCKET_SPY_LOG.PID:
//
//   in ADDRESS BYTES     read into memory
//   out ADDRESS BYTES    written from memory
//   file FD BYTES        written from a file, by sendfile
#include <dlfcn.h>
#include <fcntl.h>
#include <netinet/in.h>
#include <sys/sendfile.h>
#include <sys/socket.h>
#include <sys/uio.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <cstdint>
#include <cstdio>
#include <cstdlib>

#define REAL(function) reinterpret_cast<decltype(&function)>(dlsym(RTLD_NEXT, #function))

namespace {

bool is_tcp(int fd) {
  const int saved = errno;
  int protocol = 0;
  socklen_t size = sizeof protocol;
  getsockopt(fd, SOL_SOCKET, SO_PROTOCOL, &protocol, &size);
  errno = saved;
  return protocol == IPPROTO_TCP;
}

void log(const char* kind, std::uintptr_t where, size_t bytes) {
  static const int file = [] {
    char path[4096];
    snprintf(path, sizeof path, "%s.%d", getenv("SOCKET_SPY_LOG"), getpid());
    return open(path, O_WRONLY | O_CREAT | O_APPEND, 0600);
  }();
  dprintf(file, "%s %zu %zu\n", kind, where, bytes);
}

ssize_t record(const char* kind, int fd, const iovec* parts, ssize_t moved) {
  if (moved <= 0 || !is_tcp(fd)) return moved;
  for (size_t left = moved; left > 0; ++parts) {
    const size_t bytes = std::min(left, parts->iov_len);
    log(kind, reinterpret_cast<std::uintptr_t>(parts->iov_base), bytes);
    left -= bytes;
  }
  return moved;
}

ssize_t record(const char* kind, int fd, const void* data, ssize_t moved) {
  const iovec whole{const_cast<void*>(data), SIZE_MAX};
  return record(kind, fd, &whole, moved);
}

}  // namespace

extern "C" {

ssize_t read(int fd, void* data, size_t size) {
  return record("in", fd, data, REAL(read)(fd, data, size));
}
ssize_t recv(int fd, void* data, size_t size, int flags) {
  return record("in", fd, data, REAL(recv)(fd, data, size, flags));
}
ssize_t readv(int fd, const iovec* parts, int count) {
  return record("in", fd, parts, REAL(readv)(fd, parts, count));
}
ssize_t recvmsg(int fd, msghdr* message, int flags) {
  return record("in", fd, message->msg_iov, REAL(recvmsg)(fd, message, flags));
}
ssize_t write(int fd, const void* data, size_t size) {
  return record("out", fd, data, REAL(write)(fd, data, size));
}
ssize_t send(int fd, const void* data, size_t size, int flags) {
  return record("out", fd, data, REAL(send)(fd, data, size, flags));
}
ssize_t writev(int fd, const iovec* parts, int count) {
  return record("out", fd, parts, REAL(writev)(fd, parts, count));
}
ssize_t sendmsg(int fd, const msghdr* message, int flags) {
  return record("out", fd, message->msg_iov, REAL(sendmsg)(fd, message, flags));
}
ssize_t sendfile(int fd, int file, off_t* offset, size_t size) noexcept {
  const ssize_t moved = REAL(sendfile)(fd, file, offset, size);
  if (moved > 0 && is_tcp(fd)) log("file", file, moved);
  return moved;
}

}  // extern "C"
