// For LD_PRELOAD in a loader. The directories "current" and "other" in the working directory
// have changed places whenever a file called "b" is looked up, and are back for one called "a".
// Each time they also get new times, as from a file that came and went in them.
#include <dlfcn.h>
#include <fcntl.h>
#include <sys/stat.h>

#include <cstdarg>
#include <cstdio>
#include <string_view>

namespace {

void flip_for(std::string_view path) {
  static std::string_view wanted = "a";
  const std::string_view name = path.substr(path.rfind('/') + 1);
  if ((name != "a" && name != "b") || name == wanted) return;
  wanted = name == "a" ? "a" : "b";
  renameat2(AT_FDCWD, "current", AT_FDCWD, "other", RENAME_EXCHANGE);
  for (const char* directory : {"current", "other"}) utimensat(AT_FDCWD, directory, nullptr, 0);
}

}  // namespace

extern "C" int statx(int directory, const char* path, int flags, unsigned mask,
                     struct statx* status) noexcept {
  static const auto real = reinterpret_cast<decltype(&statx)>(dlsym(RTLD_NEXT, "statx"));
  flip_for(path);
  return real(directory, path, flags, mask, status);
}

extern "C" int open(const char* path, int flags, ...) {
  va_list rest;
  va_start(rest, flags);
  const int mode = va_arg(rest, int);
  va_end(rest);
  flip_for(path);
  return openat(AT_FDCWD, path, flags, mode);
}
