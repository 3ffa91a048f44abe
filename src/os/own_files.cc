#include "os/own_files.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>

#include <algorithm>

#include "base/check.h"
#include "base/layout.h"
#include "os/fd.h"
#include "os/mapping.h"

namespace plasmid::os {

OwnFiles::Place OwnFiles::locate(std::uint64_t offset) const {
  const std::lock_guard lock(changing_);
  auto file = files_.upper_bound(offset);
  if (file == files_.begin()) return {store_file_, offset};
  const auto& [start, found] = *--file;
  return offset - start < found.size ? Place{found.fd.get(), offset - start}
                                     : Place{store_file_, offset};
}

bool OwnFiles::make(std::uint64_t offset, std::uint64_t size) {
  if (page_size() != kPage) {
    errno = ENOTSUP;
    return false;
  }
  Fd fd(memfd_create("plasmid", MFD_CLOEXEC | MFD_ALLOW_SEALING));
  // Only those who were handed the file can find it, and they open it again through /proc.
  if (!fd || ftruncate(fd.get(), static_cast<off_t>(size)) != 0 || fchmod(fd.get(), 0444) != 0 ||
      fcntl(fd.get(), F_ADD_SEALS, F_SEAL_SHRINK | F_SEAL_GROW) != 0) {
    return false;
  }
  const Extent pages{offset, round_up(size, kPage)};
  map(fd.get(), 0, pages);
  place({std::move(fd), size}, offset);
  return true;
}

// The mapping is moved rather than made again, since a sealed file refuses a new writable one. The
// list of checksums follows the file, in pages of the store that the file may have displaced.
bool OwnFiles::move(std::uint64_t from, std::uint64_t to) {
  const std::uint64_t size = files_.at(from).size;
  const std::uint64_t length = round_up(size, kPage);
  const std::uint64_t list_length = std::max(Layout(size).stored_size(), length) - length;
  if (list_length > 0 && !allocate_range(store_file_, {to + length, list_length})) return false;
  const Bytes old_list = memory_.subspan(from + length, list_length);
  const Buffer list(old_list.begin(), old_list.end());
  if (length > 0) {
    // By way of other addresses, since the two places may overlap.
    void* aside = mremap(memory_.data() + from, 0, length, MREMAP_MAYMOVE);
    if (aside == MAP_FAILED) return false;
    map_store({from, length});
    check(mremap(aside, length, length, MREMAP_MAYMOVE | MREMAP_FIXED, memory_.data() + to) !=
              MAP_FAILED,
          "a file can be moved within the store");
  }
  std::ranges::copy(list, memory_.subspan(to + length).begin());
  place({take(from), size}, to);
  return true;
}

void OwnFiles::place(File file, std::uint64_t offset) {
  if (file.size > 0) punch_hole(store_file_, {offset, round_up(file.size, kPage)});
  const std::lock_guard lock(changing_);
  files_.emplace(offset, std::move(file));
}

Fd OwnFiles::take(std::uint64_t offset) {
  const std::lock_guard lock(changing_);
  auto entry = files_.extract(offset);
  return entry ? std::move(entry.mapped().fd) : Fd();
}

void OwnFiles::map_store(Extent room) const { map(store_file_, room.offset, room); }

void OwnFiles::map(int file, std::uint64_t in_file, Extent at) const {
  check(map_over(at.of(memory_), file, in_file, Mapping::Access::kWrite),
        "a part of the store can be mapped again");
}

int OwnFiles::for_reader(std::uint64_t offset) const {
  const int file = for_writer(offset);
  fcntl(file, F_ADD_SEALS, F_SEAL_FUTURE_WRITE | F_SEAL_SEAL);
  return file;
}

}  // namespace plasmid::os
