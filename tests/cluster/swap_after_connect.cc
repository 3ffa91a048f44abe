// Preloaded into a worker. As soon as it has connected to $SWAP_PATH, $SWAP_FOR takes that name, as
// if another user had won the race with the worker's check of the socket.
#include <dlfcn.h>
#include <sys/socket.h>

#include <cstdio>
#include <cstdlib>

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" int connect(int socket, const sockaddr* address, socklen_t length) {
  const auto real = reinterpret_cast<decltype(&connect)>(dlsym(RTLD_NEXT, "connect"));
  const int result = real(socket, address, length);
  if (result == 0) std::rename(std::getenv("SWAP_FOR"), std::getenv("SWAP_PATH"));
  return result;
}
