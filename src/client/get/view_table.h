// The views that a worker has of the store, and the node's pins that keep their bytes in place.
//
// A forked child inherits the views but cannot use the connection. So each fork is a *loan* of the
// views that exist at that moment, and their pins are kept until the child has returned it.
//
// Not every fork is announced. So the token of the next loan is always on offer, and no pin is
// released without a look at the alarm. Views end in batches, which share one look.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <vector>

#include "base/bytes.h"
#include "base/containers.h"
#include "os/fork.h"
#include "os/process.h"

namespace plasmid {

class ViewTable {
 public:
  // Before a batch of add(), so that its views are not lent to a child that is older than they are.
  void expect(std::size_t count);
  // A view that comes with a pin.
  void add(Extent extent);
  // One more view of bytes that have one. It needs no pin of its own.
  void share(std::uint64_t offset) { ++entries_.at(offset).views; }
  // It takes effect at the next settle().
  void remove(std::uint64_t offset) { removed_.push_back(offset); }
  void settle();

  bool has_pins() const { return !entries_.empty(); }
  bool has_views() const { return entries_.size() > only_lent_; }
  bool awaits_children() const { return only_lent_ > 0; }

  template <class Visit>
  void for_each_pinned(Visit visit) const {
    for (const auto& [offset, entry] : entries_) visit(Extent{offset, entry.length});
  }

  // Ends the pins that were kept only for children that are done with them.
  void collect_returns();
  // The offsets of the pins that may now be released.
  std::vector<std::uint64_t> take_released() { return std::exchange(released_, {}); }

  bool is_inherited() const { return os::this_process() != process_; }
  void after_fork_in_parent();
  void after_fork_in_child();
  // For a table that will have no more views. In a child, this returns the loan.
  void drop_token() { token_.reset(); }

 private:
  struct Entry {
    std::uint64_t length = 0;
    std::uint64_t views = 0;
    std::uint64_t pins = 0;
    // The bytes had a view at the forks whose numbers lie in this range.
    std::uint64_t first_fork = 0;
    std::uint64_t end_fork = 0;
  };

  void end_view(std::uint64_t offset);
  bool is_lent(const Entry& entry) const;
  void notice_forks();
  void lend();
  void close_returned_loans();

  const pid_t process_ = os::this_process();
  Map<std::uint64_t, Entry> entries_;
  std::size_t only_lent_ = 0;  // Entries without a view in this process.
  std::vector<std::uint64_t> removed_;
  std::vector<std::uint64_t> released_;
  os::ForkAlarm alarm_;
  std::optional<os::ForkToken> token_{std::in_place};  // Of the next loan, or of a child's own.
  std::map<std::uint64_t, os::ForkToken> loans_;
  std::uint64_t forks_ = 0;
  bool has_returns_ = false;
};

}  // namespace plasmid
