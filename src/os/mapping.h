#pragma once

#include <cstdint>
#include <utility>

#include "base/alias_table.h"
#include "base/bytes.h"
#include "base/layout.h"
#include "os/fd.h"
#include "plasmid/error.h"

namespace plasmid::os {

std::uint64_t page_size();

// Takes the pages out of this process's resident memory. They stay readable and keep their bytes.
// REQUIRES: they are a shared mapping of a file.
void drop_resident(Bytes bytes);

// The reverse, which spares a fault for each page. Shared memory that is mapped for reading needs
// no further fault to be written. False if the kernel cannot do it, or lacks a page.
bool populate(Bytes bytes);

// Part of a file, mapped. One that can write to the file is not inherited by a forked child.
class Mapping {
 public:
  enum class Access : std::uint8_t { kRead, kWrite, kCopyOnWrite };

  // REQUIRES: the extent starts on a page, and is not empty.
  static Result<Mapping> map(int file, Extent extent, Access access) {
    return map_all(file, Extents{extent}, access);
  }
  // Side by side, and followed by `spare` addresses that read as zeros.
  // REQUIRES: all extents but the last also end on a page.
  static Result<Mapping> map_all(int file, const Extents& extents, Access access,
                                 std::uint64_t spare = 0);

  // Zeroed memory of no file, which is otherwise like a mapping for writing.
  static Result<Mapping> scratch(std::uint64_t length);

  // The same, but it does not count against `ulimit -d`, just as the store does not.
  static Result<Mapping> unlimited_scratch(std::uint64_t length) {
    return map_part(-1, {0, length}, {}, {});
  }

  // For writing. Only `shared`, which is within `extent`, is the file's, where it is `in_file`. The
  // rest is as above. REQUIRES: both start on a page, and `shared` is of whole pages or empty.
  static Result<Mapping> map_part(int file, Extent extent, Extent shared, const Extents& in_file);

  // A process may have only so many mappings (vm.max_map_count), and at that limit even malloc()
  // fails. False once this class has half of them.
  static bool can_spare_one();
  // False once it has a quarter. What a copy can replace then leaves the rest to drafts.
  static bool has_few();

  Mapping() = default;
  Mapping(Mapping&& other) noexcept { swap(other); }
  Mapping& operator=(Mapping other) noexcept {
    swap(other);
    return *this;
  }
  ~Mapping();

  MutableBytes bytes() const { return bytes_; }

  // Copies `bytes` in. Pages are mapped in bulk first, which spares a fault for each.
  void write(std::uint64_t offset, Bytes bytes) const;

  void drop_resident(Extent part) const { os::drop_resident(part.of(bytes_)); }

  // For a forked child that has not inherited the mapping: keeps anything else from its addresses,
  // so that a pointer that was kept gives a signal instead of reaching other data.
  void reserve_addresses() const;
  // For a forked child, which may have something else of its own at these addresses.
  void forget() { bytes_ = {}; }

  // Puts zeroed scratch memory at the same addresses, so that pointers that were kept stay safe to
  // use and no longer reach the file.
  void detach();

 private:
  explicit Mapping(MutableBytes bytes, std::size_t parts = 1);

  void swap(Mapping& other) noexcept {
    std::swap(bytes_, other.bytes_);
    std::swap(counted_, other.counted_);
  }
  void uncount();

  MutableBytes bytes_;
  std::size_t counted_ = 0;  // Its share of the process's mappings.
};

// Puts `file`, from `offset` on, in the place of mapped `pages`. False, with errno, if it cannot.
bool map_over(MutableBytes pages, int file, std::uint64_t offset, Mapping::Access access);
// The same with several extents of the file, side by side from the start of `pages`.
bool map_over(MutableBytes pages, int file, std::span<const Extent> extents,
              Mapping::Access access);
// Puts addresses that read as zeros, and take no memory, in the place of mapped `pages`.
void map_nothing_over(MutableBytes pages);

// Moves the memory into huge pages, whatever the system is set to give. False, with errno, if not.
bool collapse(MutableBytes huge_pages);

// As drop_resident(), for those whole pages of a copy-on-write mapping that have not been
// written. It does nothing if /proc cannot tell which. REQUIRES: nobody writes meanwhile.
void drop_unwritten(MutableBytes bytes);

}  // namespace plasmid::os
