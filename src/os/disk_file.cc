#include "os/disk_file.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/statfs.h>
#include <sys/statvfs.h>
#include <sys/uio.h>

#include <algorithm>
#include <climits>
#include <cstdlib>
#include <filesystem>

#include "base/units.h"
#include "os/fd.h"

namespace plasmid::os {
namespace {

// As pwritev, but about a MiB at a time, which the device then writes while the next is copied.
ssize_t write_some(int file, iovec* parts, int count, off_t offset) {
  int taken = 0;
  for (std::size_t left = kMiB; taken < count && left > 0; ++taken)
    left -= parts[taken].iov_len = std::min(parts[taken].iov_len, left);
  const ssize_t written = pwritev(file, parts, taken, offset);
  if (written > 0) sync_file_range(file, offset, written, SYNC_FILE_RANGE_WRITE);
  return written;
}

}  // namespace

Fd open_nameless_file(const std::string& directory) {
  std::error_code ignored;  // Opening the file gives the better error.
  std::filesystem::create_directories(directory, ignored);
  Fd file(open(directory.c_str(), O_TMPFILE | O_EXCL | O_RDWR | O_CLOEXEC, 0600));
  if (file || errno != EOPNOTSUPP) return file;
  std::string path = directory + "/plasmid-XXXXXX";  // On NFS, say. It is named only while empty.
  file = Fd(mkostemp(path.data(), O_CLOEXEC));
  if (file) unlink(path.c_str());
  return file;
}

std::uint64_t free_space(int file) {
  struct statvfs status{};
  return fstatvfs(file, &status) == 0 ? status.f_bavail * status.f_frsize : 0;
}

bool is_in_memory(int file) {
  struct statfs status{};
  return fstatfs(file, &status) == 0 &&
         (status.f_type == TMPFS_MAGIC || status.f_type == RAMFS_MAGIC);
}

DiskFile::DiskFile(Fd file, MutableBytes memory) : file_(std::move(file)), memory_(memory) {
  posix_fadvise(file_.get(), 0, 0, POSIX_FADV_RANDOM);
}

// Spans that are neighbours in the file share a system call.
template <class Move>
bool DiskFile::move_all(Spans spans, MutableBytes memory, Move move) {
  std::vector<iovec> parts;
  for (std::uint64_t done = 0; !spans.empty();) {  // So much of the first span.
    parts.clear();
    const std::uint64_t start = spans.front().in_file + done;
    for (std::uint64_t end = spans.front().in_file; const auto& [in_file, in_memory] : spans) {
      if (in_file != end || parts.size() == IOV_MAX) break;
      const MutableBytes rest = in_memory.of(memory).subspan(parts.empty() ? done : 0);
      parts.push_back({rest.data(), rest.size()});
      end += in_memory.length;
    }
    const ssize_t count =
        move(file_.get(), parts.data(), static_cast<int>(parts.size()), static_cast<off_t>(start));
    if (count < 0 && errno == EINTR) continue;
    if (count < 0) return false;
    if (count == 0 && parts.front().iov_len > 0) {
      errno = ENODATA;  // Something has cut the file short.
      return false;
    }
    for (done += count; !spans.empty() && done >= spans.front().in_memory.length;) {
      done -= spans.front().in_memory.length;
      spans = spans.subspan(1);
    }
  }
  return true;
}

bool DiskFile::write(Spans spans) { return write_from(memory_, spans); }

bool DiskFile::write_zeros(Extent range) {
  Buffer zeros(64 * kKiB);
  std::vector<FileSpan> spans;
  for (std::uint64_t at = range.offset; at < range.end(); at += zeros.size()) {
    spans.push_back({at, {0, std::min<std::uint64_t>(zeros.size(), range.end() - at)}});
  }
  return write_from(zeros, spans);
}

// Only fdatasync reaches the pages of a file in an overlay, the records of the file's new blocks,
// and the device's own cache. Any of those may be what fails.
bool DiskFile::write_from(MutableBytes memory, Spans spans) {
  const bool written = move_all(spans, memory, write_some) && fdatasync(file_.get()) == 0;
  drop_cached();
  return written;
}

// The kernel is told of them all first, so that the device has more than one to work on.
bool DiskFile::read(Spans spans, std::uint64_t series) {
  for (const auto& [in_file, in_memory] : spans) {
    if (in_memory.length == 0) continue;  // Which would mean the whole file.
    posix_fadvise(file_.get(), static_cast<off_t>(in_file), static_cast<off_t>(in_memory.length),
                  POSIX_FADV_WILLNEED);
  }
  const bool read = read_staged(spans, series);
  drop_cached();
  return read;
}

// A system call that hangs cannot be taken back, so it reads into a buffer, and never into the
// store.
bool DiskFile::read_staged(Spans spans, std::uint64_t series) {
  constexpr std::uint64_t kStagingBytes = 256 * kKiB;
  staging_.resize(kStagingBytes);
  std::vector<FileSpan> staged;
  std::vector<std::uint64_t> places;
  for (std::uint64_t done = 0; !spans.empty();) {  // So much of the first span.
    staged.clear();
    places.clear();
    for (std::uint64_t filled = 0; !spans.empty() && filled < kStagingBytes;) {
      const auto& [in_file, in_memory] = spans.front();
      const std::uint64_t length = std::min(in_memory.length - done, kStagingBytes - filled);
      staged.push_back({in_file + done, {filled, length}});
      places.push_back(in_memory.offset + done);
      filled += length;
      done += length;
      if (done < in_memory.length) continue;
      spans = spans.subspan(1);
      done = 0;
    }
    if (!move_all(staged, staging_, preadv)) return false;
    const std::lock_guard lock(landing_);
    errno = ETIMEDOUT;
    if (series != series_) return false;
    for (std::size_t i = 0; i < staged.size(); ++i) {
      copy_bytes(staged[i].in_memory.of(Bytes(staging_)), memory_.subspan(places[i]));
    }
  }
  return true;
}

void DiskFile::abandon_reads() {
  const std::lock_guard lock(landing_);
  ++series_;
}

void DiskFile::drop_cached() { posix_fadvise(file_.get(), 0, 0, POSIX_FADV_DONTNEED); }

// A file system that cannot punch holes keeps the blocks, and later objects use them again.
void DiskFile::erase(std::vector<Extent> ranges) {
  std::ranges::sort(ranges, {}, &Extent::offset);
  for (auto next = ranges.begin(); next != ranges.end();) {
    const std::uint64_t from = next->offset;
    std::uint64_t to = from;
    for (; next != ranges.end() && next->offset <= to; ++next) to = std::max(to, next->end());
    punch_hole(file_.get(), {from, to - from});
  }
}

}  // namespace plasmid::os
