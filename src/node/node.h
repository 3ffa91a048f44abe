// The entry to a real node, which gives a Core its sockets, threads and disk.
#pragma once

#include <chrono>
#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "base/time.h"
#include "base/units.h"
#include "plasmid/error.h"

namespace plasmid {

// Sizes that leave half of the free memory to workers, and that /dev/shm has room for.
std::uint64_t default_store_bytes();
std::uint64_t default_inflight_bytes();

// The options of `plasmid node`. Empty strings are options that were not given.
struct NodeOptions {
  std::string listen;
  std::string advertise;
  std::string socket;
  // Serves metrics, health and the cluster's status page, for 68 KiB of memory at the start and 82
  // ms for a survey of 600 nodes. Off because that port asks for no secret. Turn it on for
  // Prometheus or a browser, on a trusted network. See journal/operations.md.
  std::string http;
  // A Unix group whose members may connect, beside the node's own user, so that several users share
  // one node (no gain was measured). Off because each member can read and free all that the node
  // holds. Turn it on if the node runs as a service, as in deploy/. No journal entry weighs it;
  // journal/bugs/node-dataset-directory-by-name.md has its rule for datasets.
  std::string group;
  // Keeps out peers that do not know the secret (its cost alone was not measured). Off so that a
  // cluster on loopback needs no set-up. Turn it on for any other address, which requires it. See
  // journal/tls.md.
  std::string secret_file;
  // The catalogs, or members that pass on their addresses (journal/members-in-the-catalog.md has
  // the times). Off so that one node needs no set-up. Turn it on for every node of a cluster.
  std::vector<std::string> join;
  // Nobody on the path can read or alter payload or refs. Unless it is given, it
  // is on for a node that listens, or is named, beyond loopback. On loopback it is off, since only
  // root can overhear that, and it adds to the CPU time of a transfer. Turn it on there for a Dask
  // cluster that uses TLS, or behind a tunnel. See journal/tls.md.
  std::optional<bool> encrypt;
  // Lets a full store move primaries to disk instead of refusing puts: 640 MiB went through a store
  // of 128 MiB at 301 to 525 MiB/s. Off because only the operator knows a disk that is local and
  // fit for the data, which is not encrypted there. Turn it on if primaries can outgrow the store.
  // See journal/spilling.md.
  std::string spill_dir;
  std::uint64_t spill_bytes = 0;  // Zero: most of what is free there.
  // Limits each owner's primaries, so that one job cannot fill the node (no gain was measured). Off
  // (zero) because no limit suits every job, and puts beyond it fail though there is room. Turn it
  // on if jobs share nodes. No journal entry weighs it;
  // journal/bugs/datasets-puts-passed-the-quota.md says how datasets count.
  std::uint64_t quota_bytes = 0;
  std::uint64_t store_bytes = default_store_bytes();
  std::uint64_t inflight_bytes = default_inflight_bytes();
  std::uint64_t heap_bytes = 0;  // Zero: what the memory has left beside the rest, up to a limit.
  Duration timeout = std::chrono::seconds(10);
  Duration full_timeout = std::chrono::seconds(60);
  Duration orphan_time = std::chrono::hours(1);
  // Bounds the time from SIGTERM to the exit. Off because the exit then loses any last copies that
  // have not moved. Turn it on if a prompt stop matters more. See journal/drains.md.
  std::optional<Duration> drain_time;
  // Puts an object's copies in different racks, and keeps most of a broadcast within racks. With 15
  // racks whose uplinks were oversubscribed 4:1, `wide` took 1.24 to 1.31 times the wire limit with
  // labels, 1.25 to 1.36 with addresses in the racks' order, and over 3 with neither. Off because a
  // node cannot discover its rack. Turn it on, on all nodes, if copies must survive a switch, or
  // addresses do not follow the racks. See journal/rings.md and journal/durability.md.
  std::string rack;
  // Makes datasets immutable, so that no job that runs as root can add to them or change them, and
  // no cleaner of /dev/shm can remove them and free their paths for another user. Off because it
  // takes CAP_LINUX_IMMUTABLE, and because `rm` then fails on them even for root, also once the
  // node has been killed. Turn it on for a service that runs `plasmid sweep` when it ends, as in
  // deploy/. See journal/bugs/datasets-root-could-change-a-services-datasets.md.
  bool immutable_datasets = false;
  // Leaves no SOCKET.lives behind. Off because a successor needs that file. `plasmid slurm` turns
  // it on, since it never uses a socket twice. See journal/lives.md.
  bool is_last_life = false;
  // Changes no process's oom_score_adj, which saves the 1% of a core that a node under a cgroup's
  // limit spends on it. Off because the kernel would then kill the node when a smaller job
  // overruns. Turn it on if something else manages the scores. See journal/oom-killer.md.
  bool keep_oom_scores = false;
  std::size_t threads = 0;  // Zero: one, and more while it moves payload fast.
  // A process whose end stops the node, so that a test or a job that is killed leaves no node
  // behind (no gain was measured). Off because a service must outlive what started it. Turn it on
  // for a node that belongs to one job, as LocalCluster does. See journal/cluster-tests.md.
  int exit_with = 0;
  // Ignores the signals that its parent, slurmstepd, sends to every task of a job, and stops when
  // its standard input is readable. Off because any other parent's signal is meant for the node.
  // `plasmid slurm` turns it on. See journal/bugs/commands-slurm-nodes-left-before-the-command.md.
  bool is_slurm_task = false;
};

// The exit status of a node that leaves after SIGTERM with what may be the last copy of an object.
inline constexpr int kLeftLastCopies = 3;

// Checks the options, then serves until SIGINT, or until the drain that SIGTERM begins is over.
// Gives the exit status. An error says what to do about it. SIGHUP reads the secrets again.
Result<int> run_node(const NodeOptions& options);

}  // namespace plasmid
