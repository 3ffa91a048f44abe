# One small catalog records the cluster's facts, and answers only after its commit

2027-01-10. **Stands.** This entry is about the service itself. Its three parts, for members, jobs and shares, have entries of their own.

## The problem
Up to version 2.1 a node inferred who was in the cluster, which jobs lived and what had been freed, from dials, silence and gossip. Six known wrong answers had that one cause, and
[their entries](bugs/README.md) show that no inference can be right: a node cannot tell a cluster that never had a job from one whose witnesses are all behind a cut.
With default settings, `refs` gave 400 of 600 objects and no error.

## The options
### What to build it on
Three processes on loopback, records of 152 bytes, one key or row at a time, on a busy machine. Neither power loss nor partitions were tried.

| | cowsql/raft 0.22.1, in our process | etcd 3.5.16, by its JSON gateway | SQLite alone |
|---|--:|--:|--:|
| Keys a second, in batches | 50,000 | 23,000 to 27,000 | 14,000 |
| Median commit | 4 to 5 ms | 11 ms | |
| Failover, with a timeout of 1 s | 1.9 to 3.3 s | 1.1 to 1.7 s | none |

cowsql/raft was the only C or C++ Raft library in Debian, PyPI or conda-forge. It has had no release since March 2024. A short trial crashed it 13 times in 139 rounds, when a snapshot arrived during another, and saw its commit index move backwards.
A leaderless registry of facts that only grow passed a model check, but is a protocol of our own, and cannot say which of two attempts came first. **We chose SQLite by default, and etcd for clusters that need it.**

### The rest was decided on paper, and not raced
| Question | Chosen | Rejected, and why |
|---|---|---|
| What is stored | Rows, from which each part is rebuilt | A log of requests makes the parts' *behaviour* a format on disk, and needs snapshots too |
| A request whose reply was lost | Each request is idempotent, and a new connection silences the old | A table of replies is state for each node, which must be stored and expired |
| A commit fails | Repeat that batch, and say nothing meanwhile | Rolling back needs an undo in every part. Reloading would drop all connections at each try, for one writer's sake. The cost: a full disk stops reads too |
| A node's link | One more kind of the node's links, with a bit in its `PeerId` | A client with sockets of its own would repeat dialing, hedging, TLS and the change of secrets, and again in the simulator |
| Sending a node away | A message, after which the node hangs up | To close a socket with unread input sends a reset, which destroys the replies on their way |
| Behind a slow disk | Send away whoever asks for more | Not reading needs a second state for each socket. A node that is not welcomed sends nothing, so this bounds memory by itself |

A round's batch and what the round says are one value, which the driver commits and then sends. So the state machine has no notion of a commit in flight, and group commit needed no code.

### An old directory
A revision alone cannot show that a directory is old, since new nodes can push a restored catalog past it. So each start draws an epoch, and a node shows the last position that it saw.
An independent tester (a model) broke that rule on paper: an idle holder, or a new node, has seen nothing that the old copy lacks. It would accept that copy, hear "unknown job", and drop its data. There are now three defences:

1. One node that has seen more stops the catalog for all. That is written to the directory if the node is simply ahead. If the two have forked, it lasts only while that node runs, because the node may be the one that followed the old copy.
2. A catalog is silent at its start until every node in reach has dialed. That costs each restart 0.75 s.
3. "Unknown" means ended or freed only if the history has the position at which the job or share was made. A copy brings its holder that position, and the holder shows it as its own.

What remains: if every node that has seen more is dead or cut off, an old copy serves, and its lists lack what it never saw.

### `--no-sync`
A catalog that cannot outlive its cluster's only machine gains nothing from `fsync`, and a shared disk's stalls would fail calls under a short `--timeout`. The launchers therefore turn it off.

## What it costs
`plasmid bench catalog`, one run each, with all processes on three cores of a busy machine. A job writes on ten nodes, and is listed and ended. Commits are synced.

| Nodes | Jobs a second | Share of a core | Requests for a job | Commits a second | Rows before, after |
|--:|--:|--:|--:|--:|--:|
| 250 | 77 | 29% | 61 | 530 | 252, 452 |
| 1,000 | 79 | 36% | 71 | 440 | 1,002, 1,822 |

So the jobs cost more than the idle nodes do. The new rows are one for each node that has made a job. The nodes there have a `--timeout` of ten minutes, and the catalog the default, by which they ping it.
A first try, with the nodes' default timeout and before they joined through the catalog, took three minutes to start on those cores, and finished no run.

The main job on 7 nodes made 21 requests, with 20 arguments for each task and with 200. `--init` takes 6 ms, and a start as long.

## Wrong guesses
- **Marking a copy as old was an ordinary commit.** It took a revision and a new epoch. The nodes that had accepted the copy adopted that position as they were sent away, and then refused the *right* directory for good.
  The first test missed this, since its only connected node was the one that had seen more.
- **Dropping nothing was thought to be enough.** The same tester, on real nodes, cut a job's holders from the catalog, killed its founder, and restored an old copy. The objects stayed, but `jobs` was empty and `refs` raised `JobEnded`. The holders had the proof all along, in their shares' positions.
- **Any message was taken for a sign of life.** Behind a one-way cut a node still gets notices, and each put off its calls' errors. The simulator found that. Pings now have numbers.
- **Each start was to write its epoch.** A crash loop under systemd would have used up the 1,024 that are remembered in nine minutes, and a catalog on a full disk could not have started. The first commit now writes it.
- **What a restarted catalog reads was taken to be on disk.** After a kill between a write and its `fsync` it is only in the page cache. Nodes would see that revision, a power cut would take it back, and the catalog would be old for good. The log is now synced at the start.
- **A welcome was to be a sign of life.** A catalog that crashes on one request welcomes the node after each restart, so that call would never have failed. Only what follows the welcome counts.
- **The catalog was to have a `--timeout` of 10 s.** Nodes with 1 s then gave up long before it did. It now takes its nodes'.
- **A node that joined through a member kept that member in its list of catalogs.** In an outage, all nodes would have dialed it twice a second, and their errors named it.
