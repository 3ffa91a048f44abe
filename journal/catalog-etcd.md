# Above etcd, one compare-and-swap is the lock, the lease and the commit

2027-01-10. **Stands.** [The catalog's entry](catalog.md) says why etcd was chosen. This one is about how it is used.

## The problem
With a directory, the loss of the catalog's machine takes the lists with it. The goal was that one machine's loss fails no call, even if that machine led both etcd and the catalogs.
A call gives up after 8 s without an answer, and etcd's own election takes 1 to 2 s of those.

etcd's defaults shape the rest. A transaction has at most 128 operations and 1.5 MiB. Every old value is kept until somebody compacts, and writes stop at 2 GiB. A request that has timed out may still be applied later.

## The options
None of these pairs was raced. Each was decided from those limits.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Who leads | Each write swaps the value of one key, and a standby that sees no change for 2 s swaps in its own | A lease would need the same comparison on each write to be safe. etcd also renews all leases at its own election, which adds their length to just the worst case |
| A lost answer | The value counts the leader's writes, so the transaction is repeated, and then either applies or finds its own value | Comparing only the leader's id lets a delayed copy of an old write land after newer ones |
| Layout | A log of batches, in chunks | A key for each row is atomic only up to 128 rows, so it needs a log as well |
| Keeping the log short | Later batches carry slices of the live rows, until the old keys can go | A snapshot stops all answers for as long as the whole state takes to write |
| Old values | The leader compacts | Leaving it to the operator means that a default etcd stops for good at 2 GiB |
| The client | The JSON gateway, by Boost.Beast, which the node already has | gRPC or libcurl would have to be linked statically into the wheel |

## What a failover costs
The longest call of four clients, when the machine that leads both is lost. Three machines in namespaces, etcd 3.4.23, default timeouts, ten losses each, on three busy cores. No call failed in any.

| Seconds: median (worst) | Killed | Paused | Cut off |
|---|--:|--:|--:|
| A node waits 2 s for each catalog that is silent | 4.1 (4.5) | 5.0 (6.1) | 4.9 (6.6) |
| It waits 0.5 s for the one that it has just lost | 4.0 (5.5) | 4.3 (5.9) | 4.8 (6.4) |

Of the 4 s, 2 are the wait before a takeover, and 0.75 the new leader's [wait for witnesses](catalog.md#an-old-directory). That stays, since an etcd that is restored from a snapshot is an old copy too.

An independent tester (a model), on shared cores, saw no wrong answer in 10,400 rounds, and no call fail for a lost machine. But its slowest call took 7.9 s. When one machine was cut from the other two, and nodes still reached all three, a takeover took 7 s and three calls raised. So the goal is met only narrowly, and not for that partition.

### Repeating late requests gained nothing
etcd drops a request that meets its election, and the client waits a second for each member in turn. We took that for the cause of the slow takeovers, and had a late request repeated at the next member every 0.25 s, with the first answer counting (2b6cc30f).
This is the longest call of three clients in three losses of each kind, with the machines on two cores that had priority over all other work. No call failed.

| Seconds | Paused | Cut off | Cut from the other two alone |
|---|--:|--:|--:|
| One member after another | 4.0 to 4.4 | 4.0 to 4.5 | 3.9 to 4.7 |
| Repeated requests | 4.0 to 5.0 | 4.2 to 4.8 | 4.1 to 5.0 |

So we removed it again. The slow cases did not recur on cores that were not starved, in that partition either. That points to starvation, and does not prove it.

## What it costs
- Each batch of reads is a round trip to etcd, and an idle leader writes twice a second.
- The leader keeps the rows in memory a second time, and a takeover reads all of them.
- An outage of etcd can depose a healthy leader. That only costs a takeover.
- The simulator has one catalog. Takeovers are tested above a fake etcd that loses answers and applies requests late, and above a real one.

## Wrong guesses
- **The slow failovers were put down to nodes that dial the lost catalog again.** Shortening that wait moved the medians by up to 0.7 s, and left the worst cases as they were. We have not traced those.
- **A new leader was to check its pages of the log, and then its leadership.** A successor may delete keys meanwhile, which would have looked like damage, and ended the process.
