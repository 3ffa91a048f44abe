// Modification times in nanoseconds since 1970, which may be negative.
#pragma once

#include <fcntl.h>
#include <sys/stat.h>

#include <array>
#include <chrono>
#include <cstdint>
#include <filesystem>

namespace plasmid::os {

inline timespec timespec_of_mtime(std::int64_t ns) {
  return {std::chrono::floor<std::chrono::seconds>(std::chrono::nanoseconds(ns)).count(),
          ((ns % 1'000'000'000) + 1'000'000'000) % 1'000'000'000};
}

inline bool has_mtime(const struct stat& status, std::int64_t ns) {
  const timespec time = timespec_of_mtime(ns);
  return status.st_mtim.tv_sec == time.tv_sec && status.st_mtim.tv_nsec == time.tv_nsec;
}

// It does not follow a link. False, with errno, if it fails.
inline bool set_mtime(const std::filesystem::path& path, std::int64_t ns) {
  const std::array<timespec, 2> times{{{0, UTIME_OMIT}, timespec_of_mtime(ns)}};
  return utimensat(AT_FDCWD, path.c_str(), times.data(), AT_SYMLINK_NOFOLLOW) == 0;
}

}  // namespace plasmid::os
