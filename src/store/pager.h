// Makes one object's room out of several holes. See base/alias_table.h for the words.
//
// Only a hole's whole pages can be mapped. Its whole huge pages go first, since those stay huge in
// an alias. Each extent is one of the 65,530 mappings that the kernel allows a process, in the node
// and in each reader, so the largest holes are used and the number of extents is limited.
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "base/alias_table.h"
#include "store/allocator.h"

namespace plasmid {

// Changes the node's own mappings.
class AliasMapper {
 public:
  // False, with nothing mapped, if the system refuses.
  virtual bool map(Extent alias, std::span<const Extent> extents) = 0;
  virtual void unmap(Extent alias) = 0;

 protected:
  ~AliasMapper() = default;
};

class Pager {
 public:
  // The addresses that a node has set aside for aliases.
  struct Space {
    MutableBytes memory;  // From the start of the store to the end of those addresses.
    std::uint64_t first_alias = 0;
    std::uint64_t page = kPage;
    AliasMapper* mapper = nullptr;  // None if the addresses have memory of their own, as in tests.
  };

  explicit Pager(Allocator& holes) : holes_(holes) {}
  // Until then nothing is paged. REQUIRES: `first_alias` is a multiple of kHugePage.
  void open(const Space& space);

  // Takes `length` bytes from the holes, and gives their alias. One that `is_large` may use the
  // mappings that smaller ones must leave.
  std::optional<Extent> allocate(std::uint64_t length, bool is_large);
  void release(Extent alias);

  bool is_alias(Extent extent) const { return aliases_ && extent.offset >= space_.first_alias; }
  const AliasTable& table() const { return table_; }
  std::uint64_t page() const { return space_.page; }

  // Datasets' files take mappings too.
  std::size_t mappings() const { return table_.size() + other_mappings_; }
  std::size_t spare_mappings() const;
  void count_other_mappings(std::ptrdiff_t change) { other_mappings_ += change; }

 private:
  std::vector<Extent> choose(std::uint64_t length, std::size_t most) const;

  Allocator& holes_;
  Space space_;
  std::optional<Allocator> aliases_;  // Counts from `first_alias`.
  AliasTable table_;
  std::size_t other_mappings_ = 0;  // Also one for the gap after each alias.
};

}  // namespace plasmid
