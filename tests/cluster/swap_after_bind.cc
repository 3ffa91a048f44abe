// An LD_PRELOAD library that wins a race: as soon as a Unix socket is bound, it puts a symbolic
// link to $SWAP_FOR in the socket's place.
#include <dlfcn.h>
#include <sys/socket.h>
#include <sys/un.h>
#include <unistd.h>

#include <cstdlib>

extern "C" int bind(int socket, const sockaddr* address, socklen_t length) {
  const auto real = reinterpret_cast<decltype(&bind)>(dlsym(RTLD_NEXT, "bind"));
  const int result = real(socket, address, length);
  if (result != 0 || address->sa_family != AF_UNIX) return result;
  const char* path = reinterpret_cast<const sockaddr_un*>(address)->sun_path;
  unlink(path);
  return symlink(getenv("SWAP_FOR"), path);
}
