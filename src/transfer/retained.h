// The retained copies that wait to be asked about, outside a drain.
//
// Every copy on a node whose heap is full may be demoted at once, so only a few steps' worth are
// listed. Of the rest, only the owner is noted, and they are found again in the store.
#pragma once

#include <cstdint>
#include <deque>
#include <utility>
#include <vector>

#include "store/store.h"

namespace plasmid {

class Retained {
 public:
  using Numbers = std::vector<std::uint64_t>;

  // A round is let go of at one moment, so it must not be too long.
  static constexpr std::size_t kStep = 131'072;

  explicit Retained(Store& store) : store_(store) {}

  // It comes before those that have waited longer, which may be of a silent owner.
  void add(const ObjectId& id);
  // Takes over a list of any length, whose memory is in use already.
  void add_all(OwnerId owner, Numbers numbers);
  // For those that a round has not confirmed.
  void put_back(OwnerId owner, Numbers numbers);
  void add_whole_store();
  void clear();

  bool empty() const {
    return fresh_.empty() && backlog_.empty() && unlisted_.empty() && searches_.empty();
  }
  // A step of those that are still retained. Each owner's are in order.
  Map<OwnerId, Numbers> take();

 private:
  void search();

  Store& store_;
  Map<OwnerId, Numbers> fresh_;  // Since the last take().
  std::size_t fresh_count_ = 0;
  std::deque<std::pair<OwnerId, Numbers>> backlog_;
  std::size_t backlog_count_ = 0;
  Set<OwnerId> unlisted_;           // Their searches begin when the present ones are over.
  std::vector<ObjectId> searches_;  // An owner's copies from that number on.
};

}  // namespace plasmid
