# The worker that makes an object owns it, and the ref says where to look first

2027-01-04, built in 0a4480a. **Stands.** [Durability](durability.md) and [datasets](datasets.md) later added objects that outlive their maker.

## The problem
Something must know where each copy of an object is, and whether the object still exists. The target is 600 nodes, 2 million
arguments in a job, and one index that 500 nodes ask for at the same moment. A reader must get bytes or a typed error within a timeout, whoever dies.

An ownership directory was the given starting point. We studied the family before writing any code, to learn what to keep and what goes wrong in it.

## The options
**Only the last row was built, so this choice rests on reading and arithmetic.** We read source code, documentation and issue threads.
Of the papers we had only the abstracts.

| Where the locations live | Used by | What we learned |
|---|---|---|
| A master or a consensus store | Dask's scheduler, Mooncake, Vineyard with etcd | Every object passes through one service, which someone must run. Vineyard hung at start when etcd held millions of keys [5] |
| A master that tracks every chunk | Spark's `TorrentBroadcast` | By our count, 715 chunks for each of 500 nodes make 358,000 reports, and as many lookups |
| A directory of partial copies | Hoplite [2] | An ordinary get becomes a broadcast, which we wanted. But receivers form chains, and a slow node holds back all behind it |
| The owner, to which readers subscribe | Ray [1] | The bookkeeping grows with the workers. But each change publishes the whole list to every subscriber: by our count 125,000 messages and 0.6 GB from the owner for one broadcast to 500 nodes |
| **The owner, off the reader's path** | Plasmid | The ref names a holder, so the usual fetch never involves the owner |

Ray is the closest relative, so we also ran it: version 2.61.0 on 32 cores, with a network namespace for each node. These are one or two runs each of throwaway scripts.

| In Ray | What Plasmid does about it |
|---|---|
| A reader gets its error 1.3 s after the owner is killed, 15 s after the owner's node is killed, and 65 s after that node is frozen or cut off | Every wait has [a deadline](failure-detector.md) |
| With the owner's node cut off in mid-transfer, the reader was still waiting when the runs ended, after 150 and 240 s. Users reported such a hang too [6] | The same |
| One bit flipped in the holder's memory gave wrong bytes and no error | The ref carries a checksum |
| Ray budgets about 3 KB of the owner's memory for each reference, or 6 GB for 2 million (from its source) | No reference counts and no lineage. A record is [48 bytes](durability.md) |
| Users ask for objects that outlive their maker [7] | Each node has a resident owner, for detached objects |

## The decision
```mermaid
sequenceDiagram
    participant O as Owner (a worker)
    participant H as Home node
    participant R as Reader's node
    Note over O: records the home, then hands out the ref
    R->>H: Grant (the ref names the home)
    H->>R: the bytes, and the age of the home's lease
    Note over R: the worker reads the object
    R-->>O: Report (later, in a batch)
    O-->>R: Confirm (renews the lease, lists the frees)
```

- **A ref is self-contained.** It holds the id, size, checksum, owner and *home*, the node where the object was first placed. A gather therefore knows its
  size before it starts. The owner is asked for other holders only if the home fails.
- **Only the owner says that an object is gone.** A holder can only describe its own copy.
- **A cached copy is readable only under a lease** [3], so that a free or an owner's death takes effect within the timeout, even across a partition.
- **Reports, frees and lease renewals are one exchange.** A renewal is safe only if every earlier free has been applied. With separate messages, a
  reset could deliver the renewal and lose the free. So the `Confirm` that renews a lease also carries every free that is not yet acknowledged.
- **The owner records the home before the object gets there.** No scattered copy is then unknown to its owner, and the destination owes no report.
- **A holder introduces readers to a swarm**, as Kraken's tracker does [4]. The owner never hears of partial copies.

The costs: an object ends with its owner, the task runtime must free objects and recompute lost ones, and a cached copy can be read for up to
one timeout after a free.

## Wrong guesses
- **That the owner should make the introductions**, as the design first said. Every reader goes to the home first, so the home already knows them all,
  and answering there saves a trip into a worker's process. If the home dies, the neighbours carry on, and any of them can introduce.
- **That recording the home was enough.** A scatter's staged copy is never recorded, so a destination that lost touch with the sender could not find
  the object again. That is the first of the [bugs found](runs/bugs-found.md).

## References
1. Wang et al., [Ownership: A Distributed Futures System for Fine-Grained Tasks](https://www.usenix.org/conference/nsdi21/presentation/cheng), NSDI 2021; and Ray's `ownership_object_directory.cc` at 8dcdff8f38.
2. Zhuang et al., [Hoplite: Efficient and Fault-Tolerant Collective Communication for Task-Based Distributed Systems](https://arxiv.org/abs/2002.05814), SIGCOMM 2021.
3. Gray and Cheriton, [Leases: An Efficient Fault-Tolerant Mechanism for Distributed File Cache Consistency](https://doi.org/10.1145/74850.74870), SOSP 1989.
4. Uber, [Kraken](https://github.com/uber/kraken).
5. Vineyard, issues [14](https://github.com/v6d-io/v6d/issues/14) and [107](https://github.com/v6d-io/v6d/issues/107).
6. Ray, [63694](https://github.com/ray-project/ray/issues/63694).
7. Ray, [12635](https://github.com/ray-project/ray/issues/12635).
