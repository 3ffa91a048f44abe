#include "datasets/client/source_file.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <linux/fiemap.h>
#include <linux/fs.h>
#include <linux/magic.h>
#include <sys/ioctl.h>
#include <sys/vfs.h>

#include <algorithm>
#include <array>
#include <bit>
#include <fstream>

#include "base/layout.h"
#include "base/units.h"
#include "os/file_desk.h"
#include "os/paths.h"
#include "os/process.h"

namespace plasmid {
namespace {

namespace fs = std::filesystem;

// The headers that the wheel is built with lack this.
constexpr std::uint32_t kXfsMagic = 0x58465342;

constexpr unsigned kWholly =
    SYNC_FILE_RANGE_WAIT_BEFORE | SYNC_FILE_RANGE_WRITE | SYNC_FILE_RANGE_WAIT_AFTER;
constexpr std::uint64_t kFlushedAtOnce = 16 * kMiB;
constexpr std::uint64_t kReadAtOnce = 256 * kKiB;  // It stays in the core's cache.
// Nothing reads ahead of a direct read, so each must keep many requests to the server in flight.
constexpr std::uint64_t kReadDirectlyAtOnce = 16 * kMiB;

// Their servers set a file's ctime at each change.
constexpr auto kNetworkTypes = std::to_array<std::string_view>(
    {"afs", "beegfs", "ceph", "cifs", "fuse.ceph-fuse", "fuse.glusterfs", "fuse.juicefs",
     "fuse.quobyte", "gfs2", "gpfs", "lustre", "nfs", "nfs4", "ocfs2", "panfs", "pvfs2", "smb3",
     "wekafs"});

// A network filesystem is named by its type and its source, such as "nfs4 server:/refs". The mounts
// of one NFS volume share a device, so only the file's own mount has the right source.
Filesystem by_mount(const fs::path& path) {
  const os::Mount mount = os::mount_of(path);
  if (mount.type == "ecryptfs") return {Filesystem::Kind::kStacked, {}};
  if (std::ranges::count(kNetworkTypes, mount.type) == 0) {
    return {mount.is_read_only ? Filesystem::Kind::kReadOnly : Filesystem::Kind::kUnknown, {}};
  }
  return {mount.type.starts_with("nfs") ? Filesystem::Kind::kNfs : Filesystem::Kind::kOtherNetwork,
          mount.type + ' ' + mount.source};
}

// Never destroyed, since other threads may still use it while the process exits.
const std::string& this_boot() {
  static const auto* const boot = new std::string([] {
    std::string id;
    std::ifstream("/proc/sys/kernel/random/boot_id") >> id;
    return id.empty() ? std::to_string(os::unpredictable<std::uint64_t>()) : id;
  }());
  return *boot;
}

// A client's cached pages can be older than the times that the server has just given, and would
// then be saved under the new key. Pages that are mapped cannot be dropped, nor on NFS any of a
// file that is open for writing here, so the file is read directly. Gives the size for a read.
std::uint64_t bypass_stale_pages(int file, Filesystem::Kind kind) {
  const bool is_direct = !is_on_this_machine(kind) && fcntl(file, F_SETFL, O_DIRECT) == 0;
  return is_direct ? kReadDirectlyAtOnce : kReadAtOnce;
}

}  // namespace

bool look_at(int directory, const char* path, int flags, struct statx& status) {
  return statx(directory, path, flags | AT_STATX_FORCE_SYNC, STATX_BASIC_STATS, &status) == 0;
}

tl::unexpected<Error> refuse(const fs::path& path, std::string_view why) {
  return fail(ErrorCode::kInvalidArgument, fmt::format("{}: {}", path.string(), why));
}

tl::unexpected<Error> unreadable(const fs::path& path) {
  return refuse(path, std::generic_category().message(errno));
}

// Only filesystems that are known to show changes are trusted. An image's times are its maker's
// choice, a FUSE server's are its own, and ZFS sets them only when it writes a mapped page back.
Filesystem Filesystem::of(const fs::path& path, const struct statx& status) {
  struct statfs about{};
  statfs(path.c_str(), &about);
  const std::string name =
      fmt::format("{} {}:{} {}", this_boot(), status.stx_dev_major, status.stx_dev_minor,
                  std::bit_cast<std::uint64_t>(about.f_fsid));
  switch (static_cast<std::uint32_t>(about.f_type)) {
    case TMPFS_MAGIC:
    case RAMFS_MAGIC:
    case HUGETLBFS_MAGIC:
      return {Filesystem::Kind::kMemory, name};
    case EXT4_SUPER_MAGIC:
    case kXfsMagic:
    case BTRFS_SUPER_MAGIC:
      return {Filesystem::Kind::kDisk, name};
    case OVERLAYFS_SUPER_MAGIC:
      return {Filesystem::Kind::kOverlay, name};
    default:
      return by_mount(path);
  }
}

// Filesystems on disks can list a file's extents.
bool is_on_a_disk(int file) {
  fiemap extents{};
  extents.fm_length = 1;
  return ioctl(file, FS_IOC_FIEMAP, &extents) == 0;
}

bool send_writes(int file) {
  sync_file_range(file, 0, 0, kWholly);
  return fcntl(file, F_SETFL, O_DIRECT) == 0;
}

// A filesystem that cannot flush has nothing to flush, and one that fails to has still made the
// pages clean.
Result<> SourceReader::wait_for_writes(const File& file, const SourceStep& step) {
  if ((file.kind == Filesystem::Kind::kDisk || file.kind == Filesystem::Kind::kMemory) &&
      os::take_read_lease(file.fd)) {
    fcntl(file.fd, F_SETLEASE, F_UNLCK);
    return {};
  }
  for (std::uint64_t offset = 0; offset < file.status.stx_size; offset += kFlushedAtOnce) {
    sync_file_range(file.fd, static_cast<off_t>(offset), kFlushedAtOnce, kWholly);
    if (auto stepped = step(0); !stepped) return stepped;
  }
  if (file.kind == Filesystem::Kind::kOverlay) flush_overlay(file);
  // Unlike a read, this waits for the inode's lock, which a write holds until it ends.
  lseek(file.fd, 0, SEEK_DATA);
  return {};
}

// Only these two calls reach the pages below an overlay. Each waits for the disk, so many files are
// flushed together.
void SourceReader::flush_overlay(const File& file) {
  constexpr std::size_t kMostSingly = 100;
  const std::size_t earlier =
      files_by_overlay_[{file.status.stx_dev_major, file.status.stx_dev_minor}]++;
  if (earlier < kMostSingly) fdatasync(file.fd);
  if (earlier == kMostSingly) syncfs(file.fd);
}

MutableBytes SourceReader::page_aligned_buffer(std::size_t size) {
  if (buffer_.size() < size + kPage) buffer_.resize(size + kPage);
  const auto address = reinterpret_cast<std::uintptr_t>(buffer_.data());
  return MutableBytes(buffer_).subspan(round_up(address, kPage) - address, size);
}

// It asks for more than is left, so that the last read also shows where the file ends.
Result<> SourceReader::read(const File& file, const Take& take) {
  const std::uint64_t most = bypass_stale_pages(file.fd, file.kind);
  const std::uint64_t size = file.status.stx_size;
  for (std::uint64_t offset = 0;;) {
    const MutableBytes room =
        page_aligned_buffer(std::min(most, round_up(size - offset + 1, kPage)));
    const ssize_t count = pread(file.fd, room.data(), room.size(), static_cast<off_t>(offset));
    if (count < 0 && errno == EINTR) continue;
    if (count < 0) return unreadable(file.path);
    offset += count;
    if (offset > size || (count == 0 && offset < size)) {
      return refuse(file.path, "it is not as long as `stat` says");
    }
    if (auto taken = take(room.first(count)); !taken) return taken;
    if (offset == size && count < std::ssize(room)) return {};
  }
}

}  // namespace plasmid
