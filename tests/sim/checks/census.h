// Looks into a node's store after each of its steps: what shows there has the right bytes (1a), and
// nothing goes without a reason (1b, 2a, 2c). What it has seen, it leaves in the Catalog.
#pragma once

#include "ownership/holder/shares.h"
#include "sim/checks/primaries.h"
#include "sim/truth/catalog.h"
#include "store/store.h"
#include "wire/owner_messages.h"

namespace plasmid::sim {

class Census {
 public:
  Census(Run& run, const Outages& outages, Catalog& catalog, const Primaries& primaries)
      : run_(run), outages_(outages), catalog_(catalog), primaries_(primaries) {}

  void take(NodeId node, const Store& store, const Shares& shares);
  void on_node_died(NodeId node);
  // When the owner reads it.
  void on_report(const wire::In<wire::Report>& report);

 private:
  void on_appeared(Presence& presence);
  void check_bytes(const Presence& presence, Bytes stored);
  void on_vanished(Presence& presence);

  Run& run_;
  const Outages& outages_;
  Catalog& catalog_;
  const Primaries& primaries_;
};

}  // namespace plasmid::sim
