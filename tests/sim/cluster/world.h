// All that a simulated node or worker lives in, and is watched by.
#pragma once

#include "sim/checks/calls.h"
#include "sim/checks/census.h"
#include "sim/checks/datasets.h"
#include "sim/checks/durability.h"
#include "sim/checks/primaries.h"
#include "sim/checks/spread.h"
#include "sim/checks/views.h"
#include "sim/checks/wiretap.h"
#include "sim/cluster/catalog_host.h"
#include "sim/cluster/tcp.h"
#include "sim/engine/cores.h"
#include "sim/truth/catalog.h"

namespace plasmid::sim {

struct World {
  World(std::uint64_t seed, bool prints_trace) : run(seed, prints_trace) {}
  World(std::uint64_t seed, Scenario scenario, bool prints_trace)
      : run(seed, std::move(scenario), prints_trace) {}

  Run run;
  Cores cores{run};
  Outages outages{run};
  Fabric fabric{run, outages};
  CatalogHost catalog_host{run, fabric};
  Catalog catalog{run.scenario.nodes};
  Time room_demanded_at = Time::min();  // When a script last told the nodes that room is short.

  Primaries primaries{run, outages, catalog};
  Census census{run, outages, catalog, primaries};
  Durability durability{run, outages, catalog, primaries};
  Spread spread{run, outages, primaries};
  DatasetChecks datasets{run, outages, primaries};
  Views views{run, outages};
  Wiretap wiretap{run, catalog};
  JobNews news{run, outages, catalog};
  JobChecks jobs{run, outages, catalog, primaries, news, views};
  Calls calls{run, outages, catalog, primaries, durability, spread, news, jobs, views};
};

}  // namespace plasmid::sim
