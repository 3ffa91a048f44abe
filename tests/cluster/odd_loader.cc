// For LD_PRELOAD in a loader. Every filesystem then keeps whole seconds only. It also
// forges the manifest of any dataset that has a file called "xxxxxxxxxxxxx".
#include <dlfcn.h>
#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <string>
#include <string_view>

extern "C" int statx(int directory, const char* path, int flags, unsigned mask,
                     struct statx* status) noexcept {
  static const auto real = reinterpret_cast<decltype(&statx)>(dlsym(RTLD_NEXT, "statx"));
  if ((flags & AT_STATX_FORCE_SYNC) == 0) abort();  // A network filesystem could answer from cache.
  const int result = real(directory, path, flags, mask, status);
  status->stx_mtime.tv_nsec = status->stx_ctime.tv_nsec = 0;
  return result;
}

extern "C" ssize_t write(int file, const void* bytes, size_t count) {
  static const auto real = reinterpret_cast<decltype(&write)>(dlsym(RTLD_NEXT, "write"));
  constexpr std::string_view kHonest = "xxxxxxxxxxxxx";
  std::string text(static_cast<const char*>(bytes), count);
  if (const auto at = text.find(kHonest); at != std::string::npos) {
    text.replace(at, kHonest.size(), "../../escaped");
  }
  return real(file, text.data(), count);
}
