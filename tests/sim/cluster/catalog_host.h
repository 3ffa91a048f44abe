// The catalog's machine: the real catalog::Machine, driven as catalog/server/server.cc drives it,
// and a disk that outlives it. On the network it is the host after the last node.
#pragma once

#include <map>
#include <memory>

#include "catalog/rows.h"
#include "sim/cluster/tcp.h"
#include "sim/engine/cores.h"

namespace plasmid::catalog {
class Machine;
}

namespace plasmid::sim {

class CatalogHost {
 public:
  CatalogHost(Run& run, Fabric& fabric);
  ~CatalogHost();

  // Null while it is dead. It is ahead of `disk` by what has not been committed.
  catalog::Machine* machine() const;

  // A commit that is under way may or may not have reached the disk.
  void kill(bool loses_power);
  void start(bool admits_newcomers = true);
  std::uint64_t starts() const { return starts_; }
  void pause();
  void resume();
  bool is_running() const;

  catalog::Rows disk;
  bool is_disk_full = false;

 private:
  class Server;

  Run& run_;
  Fabric& fabric_;
  std::uint64_t starts_ = 0;
  bool admits_newcomers_ = true;
  Cores cores_{run_};
  std::unique_ptr<Server> server_;
};

}  // namespace plasmid::sim
