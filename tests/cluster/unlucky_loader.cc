// For LD_PRELOAD in a loader. All files then seem to have been written in the same tick. And
// the first time that a file called "flipped" is opened, the links "current" and "other" in the
// working directory change places for just that moment.
#include <dlfcn.h>
#include <fcntl.h>
#include <sys/stat.h>

#include <cstdarg>
#include <cstdio>
#include <string_view>

extern "C" int statx(int directory, const char* path, int flags, unsigned mask,
                     struct statx* status) noexcept {
  static const auto real = reinterpret_cast<decltype(&statx)>(dlsym(RTLD_NEXT, "statx"));
  const int result = real(directory, path, flags, mask, status);
  status->stx_mtime = status->stx_ctime = {};
  return result;
}

extern "C" int open(const char* path, int flags, ...) {
  static bool has_flipped = false;
  va_list rest;
  va_start(rest, flags);
  const int mode = va_arg(rest, int);
  va_end(rest);
  const bool flips = !has_flipped && std::string_view(path).rfind("/flipped") != std::size_t(-1);
  has_flipped = has_flipped || flips;
  if (flips) renameat2(AT_FDCWD, "current", AT_FDCWD, "other", RENAME_EXCHANGE);
  const int file = openat(AT_FDCWD, path, flags, mode);
  if (flips) renameat2(AT_FDCWD, "current", AT_FDCWD, "other", RENAME_EXCHANGE);
  return file;
}
