// The views that a worker has of the store, and the node's pins that keep their bytes in place.
//
// A forked child inherits the views but cannot use the connection. So each fork is a *loan* of the
// views that exist at that moment, and their pins are kept until the child has returned it.
#pragma once

#include <cstdint>
#include <map>
#include <vector>

#include "base/bytes.h"
#include "base/containers.h"
#include "os/fork.h"

namespace plasmid {

class ViewTable {
 public:
  // A view that comes with a pin.
  void add(Extent extent);
  // One more view of bytes that have one. It needs no pin of its own.
  void share(std::uint64_t offset) { ++entries_.at(offset).views; }
  void expect(std::size_t count) { make_room_in(entries_, count); }
  // Returns how many pins at that offset may now be released.
  std::uint64_t remove(std::uint64_t offset);

  bool has_pins() const { return !entries_.empty(); }
  bool has_views() const { return entries_.size() > only_lent_; }
  bool awaits_children() const { return only_lent_ > 0; }

  template <class Visit>
  void for_each_pinned(Visit visit) const {
    for (const auto& [offset, entry] : entries_) visit(Extent{offset, entry.length});
  }

  // Before a fork. Returns what the child must keep for as long as it has any of the views.
  os::Mapping lend();
  // Returns the offsets of the pins that were kept only for children that are done with them.
  std::vector<std::uint64_t> take_returned();
  // For a child, which has made none of these loans.
  void forget_loans() { loans_.clear(); }

 private:
  struct Entry {
    std::uint64_t length = 0;
    std::uint64_t views = 0;
    std::uint64_t pins = 0;
    // The bytes had a view at the forks whose numbers lie in this range.
    std::uint64_t first_fork = 0;
    std::uint64_t end_fork = 0;
  };

  bool is_lent(const Entry& entry) const;
  void close_returned_loans();

  Map<std::uint64_t, Entry> entries_;
  std::size_t only_lent_ = 0;  // Entries without a view in this process.
  std::map<std::uint64_t, os::ForkToken> loans_;
  std::uint64_t forks_ = 0;
  bool has_returns_ = false;
};

}  // namespace plasmid
