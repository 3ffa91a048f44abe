#include "os/disk_file.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/statfs.h>
#include <sys/statvfs.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <climits>
#include <cstdlib>
#include <deque>
#include <filesystem>

#include "base/check.h"
#include "base/units.h"
#include "os/fd.h"

namespace plasmid::os {
namespace {

constexpr std::uint64_t kDirectBlock = 4 * kKiB;  // Direct reads are of whole ones, aligned.
constexpr std::size_t kBatches = 8;               // At the device at once.
constexpr std::size_t kReadsInBatch = 16;
constexpr std::uint64_t kBytesInBatch = 512 * kKiB;
constexpr std::uint64_t kUnderWay = std::uint64_t{1} << 63;

}  // namespace

// A read that hangs cannot be taken back, so it goes into a buffer, and never into the store.
struct DiskFile::Batch {
  struct Part {
    std::size_t read;
    std::uint64_t skipped;
    MutableBytes place;
  };

  Bytes buffer;
  std::uint64_t series = 0;
  bool is_last = false;  // Of its Read.
  // Each one's `aio_data` is kUnderWay, the bytes that were read, or the negative of an error.
  std::vector<iocb> reads{};
  std::vector<Part> parts{};
};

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
  if (syscall(SYS_io_setup, kBatches * kReadsInBatch, &reads_) != 0) reads_ = 0;
}

DiskFile::~DiskFile() {
  if (reads_ != 0) syscall(SYS_io_destroy, reads_);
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

// Spans that are neighbours in the file share a system call, of about a MiB. The device writes that
// while the next is copied. Only fdatasync reaches the pages of a file in an overlay, the records
// of the file's new blocks, and the device's own cache. Any of those may be what fails.
bool DiskFile::write_from(MutableBytes memory, Spans spans) {
  std::vector<iovec> parts;
  for (std::uint64_t done = 0; !spans.empty();) {  // So much of the first span.
    parts.clear();
    const std::uint64_t start = spans.front().in_file + done;
    for (std::uint64_t end = start; const auto& [in_file, in_memory] : spans) {
      const std::uint64_t from = parts.empty() ? done : 0;
      if (in_file + from != end || parts.size() == IOV_MAX || end - start == kMiB) break;
      const std::uint64_t length = std::min(in_memory.length - from, start + kMiB - end);
      parts.push_back({memory.data() + in_memory.offset + from, length});
      end += length;
    }
    const auto at = static_cast<off_t>(start);
    const ssize_t count = pwritev(file_.get(), parts.data(), static_cast<int>(parts.size()), at);
    if (count < 0 && errno == EINTR) continue;
    if (count < 0) break;
    if (count > 0) sync_file_range(file_.get(), at, count, SYNC_FILE_RANGE_WRITE);
    for (done += count; !spans.empty() && done >= spans.front().in_memory.length;) {
      done -= spans.front().in_memory.length;
      spans = spans.subspan(1);
    }
  }
  const bool written = spans.empty() && fdatasync(file_.get()) == 0;
  drop_cached();
  return written;
}

// The page cache would cost more than the device does. Some file systems insist on it, or on larger
// blocks.
void DiskFile::read(const std::function<std::optional<Read>()>& next,
                    const std::function<void(bool)>& done) {
  std::optional<Read> read = next();
  if (!read) return;
  if (staging_.bytes().empty())
    staging_ = Mapping::scratch(kBatches * kBytesInBatch).value_or(Mapping());
  if (staging_.bytes().empty()) return done(false);
  may_be_direct_ = may_be_direct_ && fcntl(file_.get(), F_SETFL, O_DIRECT) == 0;
  std::deque<Batch> batches;
  Spans left = read->spans;
  std::uint64_t begun = 0;  // So much of the first span.
  int error = 0;
  for (std::size_t count = 0; read || !batches.empty();) {
    // Other reads end before they are submitted, so a second batch would only delay the first.
    if (read && batches.size() < (may_be_direct_ && reads_ != 0 ? kBatches : 1)) {
      const Extent buffer{(count++ % kBatches) * kBytesInBatch, kBytesInBatch};
      Batch& batch = batches.emplace_back(Batch{buffer.of(Bytes(staging_.bytes())), read->series});
      plan(batch, left, begun);
      submit(batch.reads);
      batch.is_last = left.empty();
      if (batch.is_last) read.reset();
    } else {
      await(batches.front().reads);
      if (error == 0) error = land(batches.front());
      if (batches.front().is_last) done((errno = std::exchange(error, 0)) == 0);
      batches.pop_front();
      if (error != 0 && std::ranges::none_of(batches, &Batch::is_last)) left = {};
    }
    if (read || !(read = next())) continue;
    left = read->spans;
    begun = 0;
  }
  may_be_direct_ ? void(fcntl(file_.get(), F_SETFL, 0)) : drop_cached();
}

// `done` is how much of the first span has been planned.
void DiskFile::plan(Batch& batch, Spans& spans, std::uint64_t& done) {
  const auto base = reinterpret_cast<std::uint64_t>(batch.buffer.data());
  std::vector<iocb>& reads = batch.reads;
  for (std::uint64_t filled = 0;
       !spans.empty() && reads.size() < kReadsInBatch && filled < kBytesInBatch;) {
    const std::uint64_t at = spans.front().in_file + done;
    const auto first_of = [](const iocb& read) { return std::uint64_t(read.aio_offset); };
    if (reads.empty() || at < first_of(reads.back()) ||
        at > first_of(reads.back()) + reads.back().aio_nbytes) {
      iocb& read = reads.emplace_back();
      read.aio_fildes = file_.get();
      read.aio_buf = base + filled;
      read.aio_offset = static_cast<std::int64_t>(at / kDirectBlock * kDirectBlock);
    }
    iocb& read = reads.back();
    const Extent& whole = spans.front().in_memory;
    const std::uint64_t skipped = at - first_of(read);
    const std::uint64_t length = std::min<std::uint64_t>(
        whole.length - done, read.aio_nbytes + kBytesInBatch - filled - skipped);
    const std::uint64_t more =
        std::max<std::uint64_t>(round_up(skipped + length, kDirectBlock), read.aio_nbytes) -
        read.aio_nbytes;
    read.aio_nbytes += more;
    filled += more;
    batch.parts.push_back(
        {reads.size() - 1, skipped, memory_.subspan(whole.offset + done, length)});
    if ((done += length) < whole.length) continue;
    spans = spans.subspan(1);
    done = 0;
  }
}

void DiskFile::submit(std::span<iocb> reads) {
  std::array<iocb*, kReadsInBatch> all{};
  for (std::size_t i = 0; i < reads.size(); ++i) (all.at(i) = &reads[i])->aio_data = kUnderWay;
  const long taken =
      reads_ == 0 ? 0 : std::max(syscall(SYS_io_submit, reads_, reads.size(), all.data()), 0L);
  for (iocb& read : reads.subspan(taken)) read_now(read);
}

void DiskFile::read_now(iocb& read) {
  const iovec into{reinterpret_cast<void*>(read.aio_buf), read.aio_nbytes};
  const ssize_t count = preadv(file_.get(), &into, 1, read.aio_offset);
  read.aio_data = count < 0 ? -errno : count;
}

void DiskFile::await(std::span<iocb> reads) {
  std::array<io_event, kBatches * kReadsInBatch> events{};
  while (const long left = std::ranges::count(reads, kUnderWay, &iocb::aio_data)) {
    const long ended =
        syscall(SYS_io_getevents, reads_, left, events.size(), events.data(), nullptr);
    check(ended >= 0 || errno == EINTR, "reads that have begun can be awaited");
    for (const io_event& event : std::span(events).first(std::max(ended, 0L)))
      reinterpret_cast<iocb*>(event.obj)->aio_data = event.res;
  }
  for (iocb& read : reads) {
    if (static_cast<std::int64_t>(read.aio_data) != -EINVAL) continue;
    if (std::exchange(may_be_direct_, false)) fcntl(file_.get(), F_SETFL, 0);
    read_now(read);
  }
}

// Returns an errno, or zero.
int DiskFile::land(const Batch& batch) {
  const auto base = reinterpret_cast<std::uint64_t>(batch.buffer.data());
  const std::lock_guard lock(landing_);
  if (batch.series != series_) return ETIMEDOUT;
  for (const auto& [index, skipped, place] : batch.parts) {
    const iocb& read = batch.reads[index];
    const auto count = static_cast<std::int64_t>(read.aio_data);
    if (count < 0) return static_cast<int>(-count);
    // Something has cut the file short.
    if (!place.empty() && std::cmp_less(count, skipped + place.size())) return ENODATA;
    copy_bytes(batch.buffer.subspan(read.aio_buf - base + skipped, place.size()), place);
  }
  return 0;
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
