// What a node's process does about the catalog's word on it: it logs its way into the cluster,
// gives up if it is refused, and gives way if a newcomer has been given its name.
#pragma once

#include <map>
#include <optional>
#include <string>

#include "catalog/enrolment.h"
#include "core/core.h"

namespace plasmid {

class Admittance {
 public:
  // `seeds` counts the addresses in --join. `core` is not used before the first event.
  Admittance(Core& core, std::size_t seeds, Time now, Duration timeout);

  // To be called after each flush of the Core. `was_dialed`: see Links.
  void flush(Time now, bool was_dialed);
  // True once, when it has joined and no member refuses it for a setting. It then logs that.
  bool take_join();
  Time deadline() const;

  // It accepts workers: it has joined, or has waited long enough for a catalog that is away.
  bool is_ready() const { return is_ready_; }
  // Set if the node must end at once, with that error.
  const std::optional<Error>& refusal() const { return refusal_; }
  bool has_lost_name() const { return call_at_ != kNever; }

 private:
  using Obstacle = catalog::Enrolment::Obstacle;

  void await_verdict(Time now);
  void log_obstacle(Obstacle obstacle) const;
  void watch_name(Time now, bool was_dialed);
  void give_way(Time now);
  void look_for_refusals(Time now);
  bool counts(const Address& node) const;
  void on_dial_failed(const Address& node, Cause cause);
  void ping(const Address& node, Time now);

  Core& core_;
  const std::size_t seeds_;
  const Duration timeout_;
  Time ready_by_;
  Time believes_refusal_at_ = kNever;
  bool is_ready_ = false;
  bool has_joined_ = false;
  bool has_told_join_ = false;
  Obstacle obstacle_ = Obstacle::kNone;
  std::optional<Error> refusal_;
  bool awaits_company_ = true;
  Time expects_dial_by_ = kNever;
  Time call_at_ = kNever;
  // Until take_join(): the members that have refused a dial, with the dials since that none has.
  std::map<Address, int> refusers_;
  Time redial_at_ = kNever;
};

}  // namespace plasmid
