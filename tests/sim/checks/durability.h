// Objects outlast their holders' troubles: silence costs no home its copy (2a), and the owner soon
// learns of a lost primary and replaces it (6b).
#pragma once

#include <span>
#include <string>

#include "sim/checks/primaries.h"

namespace plasmid::sim {

class Durability {
 public:
  Durability(Run& run, const Outages& outages, Catalog& catalog, const Primaries& primaries)
      : run_(run), outages_(outages), catalog_(catalog), primaries_(primaries) {}

  static Duration time_to_learn(const Scenario& scenario) { return scenario.timeout * 3 / 2; }

  // The owner leaves out of its answer the holders that it knows to be lost, and no others (2a).
  void judge_locations(const Call& call, const Object& object, std::span<const Address> named);
  void check_homes();

  // An object that lacks a primary which its owner could give it now, or empty.
  std::string unrepaired() const;

 private:
  bool should_be_known(const Presence& holder, Time asked) const;
  bool should_be_missed(const Presence& holder, Time asked) const;
  bool can_be_repaired(const Object& object) const;
  bool is_within_reach(const Object& object, NodeId node) const;

  Run& run_;
  const Outages& outages_;
  Catalog& catalog_;
  const Primaries& primaries_;
};

}  // namespace plasmid::sim
