// The entry to a real node, which gives a Core its sockets, threads and disk.
#pragma once

#include <chrono>
#include <cstdint>
#include <string>

#include "base/time.h"
#include "base/units.h"
#include "plasmid/error.h"

namespace plasmid {

// The options of `plasmid node`. Empty strings are options that were not given.
struct NodeOptions {
  std::string listen;
  std::string advertise;
  std::string socket;
  std::string http;
  std::string group;  // A Unix group whose members may connect, beside the node's own user.
  std::string secret_file;
  std::string peers_file;
  bool encrypt = false;
  std::string spill_dir;
  std::uint64_t spill_bytes = 0;  // Zero: most of what is free there.
  std::uint64_t quota_bytes = 0;  // Zero: none.
  std::uint64_t store_bytes = 64 * kGiB;
  std::uint64_t inflight_bytes = 64 * kMiB;
  Duration timeout = std::chrono::seconds(10);
  Duration full_timeout = std::chrono::seconds(60);
  Duration orphan_time = std::chrono::hours(1);
  std::string rack;
  std::size_t threads = 0;  // Zero: one, and more while it moves payload fast.
  int exit_with = 0;        // A process whose end stops the node.
};

// Checks the options, then serves until SIGTERM or SIGINT. An error says what to do about it.
// SIGHUP reads the secrets and the peers again.
Result<> run_node(const NodeOptions& options);

}  // namespace plasmid
