// For LD_PRELOAD. A node reads from its workers as if it were very busy: under 4 MB a second.
#include <dlfcn.h>
#include <sys/socket.h>
#include <unistd.h>

#include <algorithm>

extern "C" ssize_t recv(int socket, void* bytes, size_t size, int flags) {
  constexpr size_t kMost = 16384;
  int domain = 0;
  socklen_t length = sizeof domain;
  getsockopt(socket, SOL_SOCKET, SO_DOMAIN, &domain, &length);
  const auto real = reinterpret_cast<decltype(&recv)>(dlsym(RTLD_NEXT, "recv"));
  if (domain != AF_UNIX) return real(socket, bytes, size, flags);
  const ssize_t count = real(socket, bytes, std::min(size, kMost), flags);
  if (count == kMost) usleep(4000);
  return count;
}
