// An LD_PRELOAD library that stops its process, as SIGSTOP would, just before it reads from a
// worker. It does so once for each time that the file $FREEZE_WHEN_EXISTS is made.
#include <dlfcn.h>
#include <sys/socket.h>
#include <unistd.h>

#include <csignal>
#include <cstdlib>

extern "C" ssize_t recv(int socket, void* buffer, size_t length, int flags) {
  int domain = 0;
  socklen_t size = sizeof domain;
  getsockopt(socket, SOL_SOCKET, SO_DOMAIN, &domain, &size);
  if (domain == AF_UNIX && unlink(getenv("FREEZE_WHEN_EXISTS")) == 0) raise(SIGSTOP);
  return reinterpret_cast<decltype(&recv)>(dlsym(RTLD_NEXT, "recv"))(socket, buffer, length, flags);
}
