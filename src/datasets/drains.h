// Decides when the datasets allow a drain to succeed.
//
// Handing each copy over once is not enough, since a node that took an early one may die while the
// later ones move. So a drain goes over all copies of puts, cached ones too, in *passes*. It ends
// with a short pass that began after all else had left the node, and in which nothing moved.
#pragma once

#include <map>

#include "datasets/dataset.h"

namespace plasmid::datasets {

class Drains {
 public:
  struct Verdict {
    std::uint64_t unconfirmed = 0;
    bool has_begun_a_pass = false;  // The datasets must then ask their witnesses.
  };

  Drains(Site& site, const std::map<Key, Dataset>& datasets) : site_(site), datasets_(datasets) {}

  Verdict poll(const RequestId& id, bool is_all_else_gone);
  void end(const RequestId& id);
  void end_all_of(OwnerId worker);
  void end_all();

 private:
  struct Drain {
    Serial pass = 0;
    Serial previous_pass = 0;  // The same as `pass` in the first.
    Time began;                // The pass.
    Duration longest_last_pass{};
    bool may_be_last = false;
    std::size_t passes = 0;
    std::uint64_t fewest_unconfirmed = 0;
  };

  struct Tally {
    std::uint64_t unconfirmed = 0;
    bool has_any_moved = false;
  };

  Tally tally(const Drain& drain) const;
  Verdict begin_pass(Drain& drain, bool may_be_last);
  void stop_asking_if_idle();

  Site& site_;
  const std::map<Key, Dataset>& datasets_;
  std::map<RequestId, Drain> drains_;
  Time last_poll_ = Time::min();  // Of a drain that has not succeeded.
};

}  // namespace plasmid::datasets
