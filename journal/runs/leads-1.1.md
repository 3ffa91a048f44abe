# Suspected in version 1.1

Each of these was seen once, or found only by reading. Those that the last column does not call confirmed have no test. The open bugs are the [known issues](../../README.md#known-issues).

| Could cost | What was suspected | Evidence, or outcome |
|---|---|---|
| A node | It may be killed in a tight cgroup that it shares with a job which creates 80,000 files or more at once | [Confirmed, and fixed](../bugs/node-killed-for-a-neighbour.md) |
| A node | The same, if memory is taken [during a dataset's removal](../bugs/store-heap-took-a-datasets-memory.md), or is owed to another that is loading | [Both confirmed, and fixed](../bugs/store-removal-took-memory-that-was-gone.md) |
| Last copies | A repair waits for owners for `1.5 T` at most. [An owner's sweep](../bugs/owners-check-answered-before-the-sweep.md) could take longer, and so could about 190 silent readers | [Confirmed, and fixed](../bugs/owners-repair-outwaited-an-owner.md) |
| A last copy | A cached dataset stays evictable if neither its keeper nor its holder has heap | [Confirmed, and fixed](../bugs/datasets-no-heap-left-a-last-copy-evictable.md) |
| Security | A worker that runs as `nobody` in a user namespace might be [fooled by a reused process id together with a race](../bugs/node-user-namespace-hid-the-stranger.md) | [Confirmed, and fixed](../bugs/node-user-namespace-hid-the-stranger.md) |
| A hang | Calls in a scarce store took up to 31 s, [in the fault test](soak-1.1.md#faults) | Two rounds, on starved hosts. Not seen on an idle machine, nor when seeds 7 to 10 were run again on three busy cores at 706f9fdc: the longest of 182,389 calls took 5.15 s, with hosts stalled for 36% of the time. The cause is not proved |
| A false error | A dataset's open gave `ObjectLost` with 2% loss on a long path, and once under a partial cut | Once each, before [the fix for forgotten connections](../bugs/datasets-forgotten-connections-gave-object-lost.md) |
| A false error | An open of 120,000 directories, whose top was being touched, said that they kept changing | [Confirmed, and fixed](../bugs/datasets-touched-directory-failed-an-open.md) |
| A late error | An `asyncio` wait that `wait_for` keeps cancelling does not see that its node is silent | [Confirmed, and fixed](../bugs/client-asyncio-polling-missed-a-silent-node.md) |
| Time | With 2.7 million last copies to promote, another owner's repair was unfinished after `4 T` | Once |
| Time | On a link of 3 Mbit/s, an open fetched ten times its dataset's size | Once |

Cgroups of version 2, NFS and the systemd unit are now tested in a virtual machine, by `make guest`. Lustre has not been tested.
