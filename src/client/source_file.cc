#include "client/source_file.h"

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
#include <optional>
#include <sstream>

#include "base/units.h"
#include "os/fd.h"
#include "os/process.h"
#include "os/writer_watch.h"

namespace plasmid {
namespace {

using Kind = Filesystem::Kind;

// The headers that the wheel is built with lack these.
constexpr std::uint32_t kErofsMagic = 0xe0f5e1e2;
constexpr std::uint32_t kFuseMagic = 0x65735546;
constexpr std::uint32_t kXfsMagic = 0x58465342;

constexpr std::uint64_t kFlushedAtOnce = 16 * kMiB;
constexpr std::uint64_t kHashedAtOnce = 256 * kKiB;

// Any other type is taken for local, which costs a read of the master copy on each machine.
constexpr auto kNetworkTypes = std::to_array<std::string_view>(
    {"afs", "beegfs", "ceph", "cifs", "fuse.ceph-fuse", "fuse.glusterfs", "fuse.juicefs",
     "fuse.quobyte", "gfs2", "gpfs", "lustre", "nfs", "nfs4", "ocfs2", "panfs", "pvfs2", "smb3",
     "wekafs"});

// The type and the source, such as "nfs4 server:/refs", if the device is a network filesystem.
std::optional<std::string> network_name_of(const std::string& device) {
  std::ifstream mounts("/proc/self/mountinfo");
  for (std::string line; std::getline(mounts, line);) {
    std::istringstream fields(line);
    std::string field;
    if (!(fields >> field >> field >> field) || field != device) continue;
    while (fields >> field && field != "-") {
    }
    std::string type;
    std::string source;
    fields >> type >> source;
    if (std::ranges::count(kNetworkTypes, type) == 0) break;
    return fmt::format("{} {}", type, source);
  }
  return std::nullopt;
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

// Never used again before a reboot, from Linux 6.8 on. Debian 12's headers lack its flag, and those
// of the wheel's glibc its field.
std::uint64_t mount_of(const std::filesystem::path& path) {
  constexpr unsigned kMountId = 0x1000;
  constexpr unsigned kUniqueMountId = 0x4000;
  constexpr std::size_t kMountIdWord = 18;
  struct statx status{};
  statx(AT_FDCWD, path.c_str(), AT_STATX_FORCE_SYNC, kMountId | kUniqueMountId, &status);
  return std::bit_cast<std::array<std::uint64_t, sizeof status / 8>>(status)[kMountIdWord];
}

// Chunks of zeros are left out, so a hole need not be read, and filling it changes nothing.
std::uint64_t add_chunk(std::uint64_t sum, std::uint64_t offset, Bytes bytes) {
  if (std::ranges::all_of(bytes, [](std::byte byte) { return byte == std::byte(); })) return sum;
  return checksum_of(bytes_of(std::array{sum, offset, checksum_of(bytes)}));
}

}  // namespace

Filesystem Filesystem::of(const std::filesystem::path& path, const struct statx& status) {
  const std::string device = fmt::format("{}:{}", status.stx_dev_major, status.stx_dev_minor);
  struct statfs about{};
  statfs(path.c_str(), &about);
  Filesystem local{.name = fmt::format("{} {} {}", this_boot(), device,
                                       std::bit_cast<std::uint64_t>(about.f_fsid))};
  switch (static_cast<std::uint32_t>(about.f_type)) {
    case TMPFS_MAGIC:
    case RAMFS_MAGIC:
    case HUGETLBFS_MAGIC:
      local.kind = Kind::kMemory;
      break;
    case EXT4_SUPER_MAGIC:
    case kXfsMagic:
    case BTRFS_SUPER_MAGIC:
      local.kind = Kind::kDisk;
      break;
    case OVERLAYFS_SUPER_MAGIC:
      local.kind = Kind::kOverlay;
      break;
    // An image's times are its maker's choice, and the next image gets the same device.
    case SQUASHFS_MAGIC:
    case kErofsMagic:
    case ISOFS_SUPER_MAGIC:
    case kFuseMagic:
      local.name += fmt::format(" {}", mount_of(path));
      break;
    default:
      break;
  }
  if (local.kind != Kind::kOther) return local;
  if (auto shared = network_name_of(device)) local.name = std::move(*shared);
  return local;
}

// A filesystem that cannot flush has nothing to flush, and one that fails to has still made the
// pages clean.
Result<> WriteBarrier::pass(int file, const struct statx& status, Kind kind,
                            const SourceStep& step) {
  if ((kind == Kind::kDisk || kind == Kind::kMemory) && os::has_no_writer(file)) return {};
  constexpr unsigned kWholly =
      SYNC_FILE_RANGE_WAIT_BEFORE | SYNC_FILE_RANGE_WRITE | SYNC_FILE_RANGE_WAIT_AFTER;
  for (std::uint64_t offset = 0; offset < status.stx_size; offset += kFlushedAtOnce) {
    sync_file_range(file, static_cast<off_t>(offset), kFlushedAtOnce, kWholly);
    if (auto stepped = step(0); !stepped) return stepped;
  }
  if (kind == Kind::kOverlay) flush_overlay(file, status);
  // Unlike a read, this waits for the inode's lock, which a write holds until it ends.
  lseek(file, 0, SEEK_DATA);
  lseek(file, 0, SEEK_SET);
  return {};
}

// Only these two calls reach the pages below an overlay. Each waits for the disk, so many files are
// flushed together.
void WriteBarrier::flush_overlay(int file, const struct statx& status) {
  constexpr std::size_t kMostSingly = 100;
  const std::size_t earlier = files_by_overlay_[{status.stx_dev_major, status.stx_dev_minor}]++;
  if (earlier < kMostSingly) fdatasync(file);
  if (earlier == kMostSingly) syncfs(file);
}

// Filesystems on disks can list a file's extents. Squashfs cannot, but its times are whole seconds.
bool may_be_in_memory(int file, const struct statx& status) {
  fiemap extents{};
  extents.fm_length = 1;
  return status.stx_ctime.tv_nsec != 0 && ioctl(file, FS_IOC_FIEMAP, &extents) != 0;
}

Result<std::uint64_t> checksum_of_file(int file, std::uint64_t size, const SourceStep& step) {
  Buffer chunk(std::min(size, kHashedAtOnce));
  std::uint64_t sum = 0;
  for (std::uint64_t offset = 0; offset < size; offset += kHashedAtOnce) {
    const off_t data = lseek(file, static_cast<off_t>(offset), SEEK_DATA);
    if (data < 0 && errno == ENXIO) break;
    if (data >= 0) offset = data - (data % kHashedAtOnce);
    const ssize_t count = pread(file, chunk.data(), chunk.size(), static_cast<off_t>(offset));
    if (count < 0) return os::last_error("read a master copy");
    sum = add_chunk(sum, offset, Bytes(chunk).first(count));
    if (auto stepped = step(0); !stepped) return fail(stepped.error());
  }
  return sum;
}

Result<std::uint64_t> copy_with_checksum(int file, std::uint64_t size, int to,
                                         const SourceStep& step) {
  Buffer chunk(std::min(size, kHashedAtOnce));
  std::uint64_t sum = 0;
  for (std::uint64_t offset = 0; offset < size; offset += kHashedAtOnce) {
    const std::uint64_t wanted = std::min(size - offset, kHashedAtOnce);
    const ssize_t count = pread(file, chunk.data(), wanted, static_cast<off_t>(offset));
    if (count < 0) return os::last_error("read a master copy");
    const Bytes bytes = Bytes(chunk).first(count);
    if (!os::write_all(to, bytes)) return os::last_error("copy a master copy");
    sum = add_chunk(sum, offset, bytes);
    if (auto stepped = step(count); !stepped) return fail(stepped.error());
  }
  return sum;
}

}  // namespace plasmid
