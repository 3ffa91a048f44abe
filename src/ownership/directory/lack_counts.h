// How many of an owner's objects are lost, and how many are short of copies. Each record says how
// it is counted, so a change costs one update and a question none.
#pragma once

#include <array>

#include "ownership/directory/holders.h"

namespace plasmid {

class LackCounts {
 public:
  explicit LackCounts(const Holders& holders) : holders_(holders) {}

  // After any change to the record, or to what is known of its holders.
  void update(Record& record) { set(record, lack_of(record)); }
  void forget(Record& record) { set(record, Lack::kNone); }

  // A lone node has nowhere to put a second copy.
  wire::Lacking totals() const {
    return {count_of(Lack::kAllCopies),
            holders_.knows_other_nodes() ? count_of(Lack::kSomeCopies) : 0};
  }

 private:
  // Until its put has returned, an object is the caller's concern.
  Lack lack_of(const Record& record) const {
    if (record.is_being_put) return Lack::kNone;
    const auto is_in_reach = [this](const Location& at) {
      return at.role() != Role::kAbsent && !at.is_unreadable() &&
             (!holders_.is_down(at.holder()) || holders_.is_beyond_cut(at.holder()) ||
              holders_.is_suspect(at.holder()));
    };
    if (record.is_saved()) return Lack::kNone;
    return std::ranges::any_of(record.locations, is_in_reach) ? Lack::kSomeCopies
                                                              : Lack::kAllCopies;
  }

  std::uint64_t count_of(Lack lack) const { return counts_[static_cast<std::size_t>(lack) - 1]; }
  void set(Record& record, Lack lack) {
    if (record.lack != Lack::kNone) --counts_[static_cast<std::size_t>(record.lack) - 1];
    if (lack != Lack::kNone) ++counts_[static_cast<std::size_t>(lack) - 1];
    record.lack = lack;
  }

  const Holders& holders_;
  std::array<std::uint64_t, 2> counts_{};
};

}  // namespace plasmid
