# Nodes ran their cgroup out of memory as they started

Status: fixed.

**How it showed.** In a cgroup of 1 GiB, `LocalCluster()` had a node killed and `plasmid up` was refused. Nodes that did not fit together were killed instead of refusing.
A store above `memory.high` crawled for minutes. Of four nodes that were started on one port, each committed a store before three gave up.

**Cause.** Default sizes went by the machine. Each node looked at its limit once, before any had taken its store, and only at `memory.max`. With `SO_REUSEADDR`, any number of sockets can bind a port until one listens.

**Fix.** [Defaults](../../docs/memory.md#default-sizes) go by the cgroup, whose limit is the lower of `memory.max` and `memory.high`.
A node commits its store in steps of at most a sixty-fourth of the free memory, and gives up as soon as the rest would not fit. A lock among starting nodes was the other way, but one frozen node would hold up all, and it would not see a neighbour grow.
A starting node claims its address as a name in the abstract socket namespace. To listen early would do that too, but peers would then wait in the backlog for as long as the commit takes, where now they are refused at once and turn elsewhere.

**Test.** `tests/cluster/memory/test_out_of_memory.py`, and `tests/cluster/operations/test_systemd.py` for cgroups of version 2.

**Cost.** One reading of the cgroup for each 64 MiB of store. Nodes that do not all fit may all refuse. Without `--store`, a node on a machine with under 128 GiB free has less than 64 GiB.
