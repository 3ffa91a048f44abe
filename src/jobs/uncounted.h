// The node's counts for the inherited shares whose records are not all in its heap: those that wait
// for a turn, and those that are repaired a window at a time. An object there counts as short of
// copies until a steward has seen that it has them, and again once a member has gone.
#pragma once

#include <algorithm>
#include <map>
#include <ranges>
#include <utility>

#include "wire/repair_messages.h"

namespace plasmid::jobs {

class Uncounted {
 public:
  struct Seen {
    std::uint64_t saved = 0;
    std::uint64_t lost = 0;
    std::uint64_t objects = 0;
    std::uint64_t bytes = 0;
    bool is_whole = true;  // Every member has reported, and all was recorded.
  };

  explicit Uncounted(wire::Lacking& totals) : totals_(totals) {}

  void set_objects(OwnerId share, std::uint64_t objects) {
    change(shares_[share], [&](Counts& counts) { counts.objects = objects; });
  }
  void set_seen(OwnerId share, const Seen& seen) {
    change(shares_[share], [&](Counts& counts) {
      counts.seen = seen;
      if (seen.is_whole) counts.objects = seen.objects;
    });
  }
  // The catalog also knows of the objects that no member has.
  void set_lost(OwnerId share, std::uint64_t lost) {
    change(shares_[share],
           [&](Counts& counts) { counts.objects += lost - std::exchange(counts.seen.lost, lost); });
  }
  void on_member_gone() {
    for (Counts& each : std::views::values(shares_))
      change(each, [](Counts& counts) { counts.seen.saved = 0; });
  }
  void forget(OwnerId share) {
    if (const auto left = shares_.extract(share)) totals_ -= left.mapped().lacking();
  }
  template <class Predicate>
  void forget_if(Predicate is_over) {
    for (auto next = shares_.begin(); next != shares_.end();) {
      if (const OwnerId share = (next++)->first; is_over(share)) forget(share);
    }
  }

 private:
  struct Counts {
    wire::Lacking lacking() const {
      return {seen.lost, objects - std::min(objects, seen.saved + seen.lost)};
    }

    std::uint64_t objects = 0;
    Seen seen{};
  };

  template <class Change>
  void change(Counts& counts, Change apply) {
    totals_ -= counts.lacking();
    apply(counts);
    totals_ += counts.lacking();
  }

  wire::Lacking& totals_;
  std::map<OwnerId, Counts> shares_;
};

}  // namespace plasmid::jobs
