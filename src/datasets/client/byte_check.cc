#include "datasets/client/byte_check.h"

#include <atomic>
#include <set>
#include <thread>

#include "base/units.h"
#include "os/fd.h"
#include "os/process.h"

namespace plasmid {
namespace {

constexpr std::uint64_t kHashedAtOnce = 256 * kKiB;  // It stays in the core's cache.
constexpr std::uint64_t kBytesInStretch = 16 * kMiB;
constexpr std::size_t kMostHashers = 8;

// What one thread hashes in one go.
struct Stretch {
  std::size_t file = 0;
  Extent range;
  std::uint64_t sum = 0;
  int error = 0;
};

// Empty, with ENOENT, if the path leads to another file, which is not opened: it may be a master.
os::Fd open_if_same(int directory, const std::string& path, std::pair<dev_t, ino_t> identity) {
  struct stat status{};
  if (fstatat(directory, path.c_str(), &status, 0) == 0 &&
      std::pair(status.st_dev, status.st_ino) == identity) {
    return os::Fd(openat(directory, path.c_str(), kToReadMaster));
  }
  errno = ENOENT;
  return {};
}

void hash_stretch(const os::Fd& file, Stretch& stretch) {
  Buffer buffer(std::min(kHashedAtOnce, stretch.range.length));
  for (std::uint64_t at = stretch.range.offset; at < stretch.range.end(); at += buffer.size()) {
    const ssize_t count = pread(file.get(), buffer.data(), buffer.size(), static_cast<off_t>(at));
    if (count < 0) {
      stretch.error = errno;
      return;
    }
    stretch.sum = chain(stretch.sum, Bytes(buffer).first(count));
  }
}

}  // namespace

Result<> ByteCheck::add(const std::string& directory, std::vector<Given> given,
                        const SourceStep& step) {
  const std::size_t first = files_.size();
  std::set<ino_t> seen;
  for (Given& each : given) {
    std::string own_path = directory + '/' + each.name;
    struct stat status{};
    if (lstat(own_path.c_str(), &status) == 0 && S_ISREG(status.st_mode) &&
        seen.insert(status.st_ino).second) {
      files_.push_back({std::move(each),
                        std::move(own_path),
                        {status.st_dev, status.st_ino},
                        static_cast<std::uint64_t>(status.st_size)});
    }
  }
  return hash(std::span(files_).subspan(first), step, -1).map([&](const auto& sums) {
    for (std::size_t i = 0; i < sums.size(); ++i) files_[first + i].sum = sums[i];
  });
}

Result<std::string> ByteCheck::find_changed(int root, const SourceStep& step) const {
  return hash(files_, step, root).map([&](const auto& sums) {
    const auto changed = std::ranges::mismatch(files_, sums, {}, &File::sum).in1;
    return changed == files_.end() ? std::string() : changed->given.name;
  });
}

Result<std::vector<std::uint64_t>> ByteCheck::hash(std::span<const File> files,
                                                   const SourceStep& step, int root) {
  std::vector<Stretch> stretches;
  for (std::size_t i = 0; i < files.size(); ++i) {
    for (std::uint64_t at = 0; at < files[i].size; at += kBytesInStretch) {
      stretches.push_back({i, {at, std::min(kBytesInStretch, files[i].size - at)}});
    }
  }
  Result<> stepped;
  std::atomic<bool> is_stopped = false;
  const std::thread::id caller = std::this_thread::get_id();
  const std::size_t helpers =
      std::min({kMostHashers, os::usable_cores(), 1 + (stretches.size() / 4)}) - 1;
  os::for_each_in_parallel(stretches.size(), helpers, [&](std::size_t i) {
    if (is_stopped) return;
    const File& file = files[stretches[i].file];
    os::Fd opened = open_if_same(AT_FDCWD, file.own_path, file.identity);
    if (!opened && errno == ENOENT)
      opened = open_if_same(root, '.' + file.given.path, file.identity);
    if (opened) {
      hash_stretch(opened, stretches[i]);
    } else {
      stretches[i].error = errno;
    }
    if (std::this_thread::get_id() == caller) is_stopped = !(stepped = step(0));
  });
  if (!stepped) return fail(stepped.error());
  std::vector<std::uint64_t> sums(files.size());
  for (const Stretch& each : stretches)
    sums[each.file] = chain(sums[each.file], bytes_of(each.sum));
  for (const Stretch& each : stretches) {
    errno = each.error;
    if (errno != 0 && errno != ENOENT) return os::last_error("read " + files[each.file].given.path);
    if (errno == ENOENT) sums[each.file] = files[each.file].sum;
  }
  return sums;
}

}  // namespace plasmid
