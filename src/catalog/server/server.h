// The entry to `plasmid catalog`, which gives a Machine its sockets and its storage.
#pragma once

#include "catalog/server/storage.h"
#include "node/node.h"

namespace plasmid::catalog {

struct ServerOptions {
  // Of a node's options it has listen, http, secret_file, encrypt, timeout, exit_with and
  // is_slurm_task.
  NodeOptions shared;
  std::string dir;
  // In place of `dir`, so that another catalog takes over if this one's machine is lost. Off
  // because somebody has to run etcd. Turn it on if the cluster must outlive any one machine. See
  // journal/catalog-etcd.md.
  EtcdOptions etcd;
  bool has_timeout = false;  // Or else it takes that of its nodes.
  bool initializes = false;
  // Never waits for the disk, which saves an fsync in each commit and three in --init. Off because
  // a crash of the machine could then undo or damage what was confirmed. Turn it on if the cluster
  // cannot outlive that machine, as `plasmid up` does. See journal/catalog.md.
  bool skips_syncs = false;
  Duration retire_after = std::chrono::minutes(5);
};

// Finds the mistakes that no second try can mend.
Result<> check_options(const ServerOptions& options);
// Serves until SIGTERM or SIGINT, and gives the exit status. REQUIRES: the options are checked.
Result<int> run_server(ServerOptions options);

}  // namespace plasmid::catalog
