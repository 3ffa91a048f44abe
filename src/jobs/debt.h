// What a node must have told another before it may exit. Records keep coming during a drain, so
// there may never be a moment at which all are confirmed. But those that other nodes send it then
// have a keeper already, so only the earlier ones, and those of its own workers, are owed.
#pragma once

#include <algorithm>
#include <utility>

#include "cluster/context.h"

namespace plasmid::jobs {

class Debt {
 public:
  void incur(Time now) {
    since_ = std::min(since_, now);
    is_sent_ = false;
  }
  void on_sent(bool is_all) { is_sent_ = is_all; }
  void on_confirmed(Time now) {
    if (since_ != kNever) since_ = is_sent_ ? kNever : now;
  }

  // A node beyond a cut link stays up in the view, so it is let off if another has confirmed.
  static bool are_settled(auto&& debts, const Context& context) {
    const Time long_ago = context.now - context.length_of(kGiveUpAfter);
    const auto is_paid = [](const Debt& debt) { return debt.since_ == kNever; };
    const bool has_keeper = std::ranges::any_of(debts, is_paid);
    return std::ranges::all_of(debts, [&](const Debt& debt) {
      return is_paid(debt) || (has_keeper && debt.since_ <= long_ago);
    });
  }

 private:
  Time since_ = kNever;
  bool is_sent_ = false;
};

}  // namespace plasmid::jobs
