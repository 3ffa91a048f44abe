# Suspected in version 1.1, and not confirmed

Each of these was seen once, or found only by reading. None has a test. The confirmed bugs are the README's [known issues](../../README.md#known-issues).

| Could cost | What is suspected | Evidence |
|---|---|---|
| A node | It may be killed in a tight cgroup that it shares with a job which creates 80,000 files or more at once | Three kills, one of them at df9ec2a4. None was repeated |
| A node | The same, if memory is taken [during a dataset's removal](../bugs/store-heap-took-a-datasets-memory.md), or is owed to another that is loading | By reading |
| Last copies | A repair waits for owners for `1.5 T` at most. [An owner's sweep](../bugs/owners-check-answered-before-the-sweep.md) could take longer, and so could about 190 silent readers | By reading. A million objects took 0.6 s |
| A last copy | A cached dataset stays evictable if neither its keeper nor its holder has heap | By reading |
| Security | A worker that runs as `nobody` in a user namespace might be [fooled by a reused process id together with a race](../bugs/node-user-namespace-hid-the-stranger.md) | By reading |
| A hang | Calls in a scarce store took up to 31 s, [in the fault test](soak-1.1.md#faults) | Two rounds, on starved hosts. Not seen on an idle machine |
| A false error | A dataset's open gave `ObjectLost` with 2% loss on a long path, and once under a partial cut | Once each, before [the fix for forgotten connections](../bugs/datasets-forgotten-connections-gave-object-lost.md) |
| A false error | An open of 120,000 directories, whose top was being touched, said that they kept changing | [Confirmed, and fixed](../bugs/datasets-touched-directory-failed-an-open.md) |
| A late error | An `asyncio` wait that `wait_for` keeps cancelling does not see that its node is silent | [Confirmed, and fixed](../bugs/client-asyncio-polling-missed-a-silent-node.md) |
| Time | With 2.7 million last copies to promote, another owner's repair was unfinished after `4 T` | Once |
| Time | On a link of 3 Mbit/s, an open fetched ten times its dataset's size | Once |

Real cgroups of version 2, NFS, Lustre and the unit under a real systemd have not been tested.
