// Makes one object's room out of several holes. See base/alias_table.h for the words.
//
// Only a hole's whole pages can be mapped. Its whole huge pages go first, since those stay huge in
// an alias. Each extent is one of the 65,530 mappings that the kernel allows a process, in the node
// and in each reader, so the largest holes are used and the number of extents is limited.
//
// To map an extent takes 5 microseconds, and to unmap a gigabyte up to 20 ms. So both go in steps.
#pragma once

#include <cstdint>
#include <deque>
#include <optional>
#include <vector>

#include "base/alias_table.h"
#include "store/allocator.h"

namespace plasmid {

// Changes the node's own mappings.
class AliasMapper {
 public:
  // Both take any part of an alias. False, with nothing mapped, if the system refuses.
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
  // mappings that smaller ones must leave. An alias of many extents is only *prepared*, and is
  // given by a call with the same `length` after some steps.
  std::optional<Extent> allocate(std::uint64_t length, bool is_large);
  void release(Extent alias);

  // The length of the alias that is being prepared, whose holes are taken already. Zero if none is.
  std::uint64_t prepared_bytes() const { return prepared_ ? prepared_->alias.length : 0; }
  // Gives those holes back. False if there are none.
  bool abandon();

  // For as long as it has work, it must be given a step about every millisecond.
  bool has_work() const { return prepared_ || !retired_.empty() || !may_prepare_; }
  void step();

  bool is_alias(Extent extent) const { return aliases_ && extent.offset >= space_.first_alias; }
  const AliasTable& table() const { return table_; }
  std::uint64_t page() const { return space_.page; }

  // Datasets' files take mappings too.
  std::size_t mappings() const { return table_.size() + other_mappings_; }
  std::size_t spare_mappings() const;
  void count_other_mappings(std::ptrdiff_t change) { other_mappings_ += change; }

 private:
  struct Prepared {
    Extent alias;
    std::uint64_t mapped = 0;  // Bytes.
    int steps = 0;
  };

  bool map_more(Prepared& room, std::size_t most);
  void unmap_some();
  std::vector<Extent> choose(std::uint64_t length, std::size_t most) const;

  Allocator& holes_;
  Space space_;
  std::optional<Allocator> aliases_;  // Counts from `first_alias`.
  AliasTable table_;
  std::optional<Prepared> prepared_;
  // A call with a second such object would give back its first while it waited, and so never end.
  bool may_prepare_ = true;
  bool is_refused_ = false;     // The last mapping was. To prepare another would pass for progress.
  std::deque<Extent> retired_;  // The parts of released aliases that are still mapped.
  std::size_t retired_extents_ = 0;
  std::size_t other_mappings_ = 0;  // Also one for the gap after each alias.
};

}  // namespace plasmid
