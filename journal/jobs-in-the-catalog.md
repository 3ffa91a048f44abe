# The catalog records jobs and frees, and tells only the nodes that are concerned

2027-01-10. **Stands.** It replaces rules F1, F3, J1, J2 and the second half of D2 in [jobs](jobs.md), and all of [ends and orphans](ends-and-orphans.md). Its rule J4 has gone since: [a job's objects never give way](bugs/jobs-in-use-were-dropped-as-orphans.md), and [an old copy ends no share](bugs/catalog-old-copy-ended-living-shares.md) that was opened again.

## The problem
Jobs, ends and frees lived in the nodes' memory. Every node gossiped all jobs and all ends, and four *recorders* kept each share's frees and handed them on.
A holder that was silent during a free could not tell, once those had crashed, that there had been one, and [served the object for good](bugs/jobs-free-dies-with-its-recorders.md). No fix exists in memory.
The near misses had cost ten bug pages, and each added a mechanism: debts, relays, detours, teaching a founder, a caller's own memory, spent shares. A short job cost the cluster 5 ms of CPU at 10 nodes and 52 ms at 100, since every member heard of it twice.

## The rules
**Jobs**
- **J1.** A job lives if and only if the catalog has its row. A node *watches* each job that it meets, by a put, a ref or a copy, and watches them all again on each new connection.
- **J2.** The catalog tells a job's watchers of its end, and gives their names to the caller's node. That node tells them too, and `end_job` returns when they have answered or are silent. If the catalog may have lost a watcher, as after its restart, the caller's node tells every member.
- **J3.** A job that is not detached ends when its creator's connection does, or when its node is removed. The node repeats that request for as long as the catalog is away.
- **J4.** A node that reports a use says for how long it counts, which is 3/16 of its own `--orphan-time`. The catalog's clock runs only while it hears from some node. A holder that is short of room asks again, and drops nothing unless the catalog hears every member that the holder has as up.
- **J5.** Each make has a number that rises within its node's life, and the catalog keeps the highest for each of the latest 4,096 makers. So a repeated make revives nothing.

**Frees**
- **F1.** The catalog records a free before any copy is dropped. The caller's node then tells the steward, and the steward its holders.
- **F2.** Unless the steward says within `T/5` that all holders have obeyed, the caller's node has the catalog *announce* the free to every node. A steward that hears of a free only from the catalog waits `T/5` for the caller, and then tells the holders and has it announced.
- **F3.** A node asks the catalog for the frees of all that it holds when it has been out of touch, or has missed an announcement, which a counter shows. It asks about one share when its steward does not answer, and before it shows a worker a copy that an absent node has kept. That wait lasts `T/5` at most.
- **F4.** The objects of a put that has failed were never published as saved. Their founder drops them at once, and tells the catalog when it can.

**Absence is proof only on a history that has the thing.** The catalog keeps nothing of an ended job or a wholly freed share, so "unknown" must mean "ended". A catalog that was restored from a backup says the same of all that is younger.
So a share's description carries the catalog's position at its opening, a question carries that, and a copy is dropped only if the catalog's history has that position.
A holder also shows that position when it next dials, which stops a catalog that lacks it. Without that, a tester's holders that had been cut off from the catalog accepted the backup, and `refs` called their job ended.
A node that knows a share only from a ref has no position. It drops nothing. It says `ObjectFreed` in place of `ObjectLost` once the members have been asked and no copy has been found, and only if the share's number is from the counter of a life that the catalog remembers.

## The options
Only the chosen ones were built. The counts are for 1,000 nodes, 80 short jobs a second on ten nodes each, and 32 long jobs on all.

| Who hears of an end | Cost | Outcome |
|---|---|---|
| Every node follows a log of ends, as first designed | 20,000 messages a second in batches of 50 ms. The log needs a bound, and a node beyond it must ask about each job all the same | Two paths, for one that is needed anyway |
| **A job's watchers** | 800 notices a second, and no log | Chosen |

| Who makes `end_job` wait | Outcome |
|---|---|
| Nobody: it returns at the commit | A node with an open share takes a put after the call has returned |
| The catalog holds its reply for the watchers' acknowledgements | It must judge silence, and cannot reach a node that is cut off only from it |
| **The caller's node** | It has the view, and its links are a second path |

| Who hears of a free | Cost | Outcome |
|---|---|---|
| Every holder follows its shares | 32 million subscriptions | Too many |
| Only the steward, as first designed | 32,000 | A holder serves for a timeout and more while the steward is dead, and for good if their link is cut |
| The caller tells every member when the steward fails | A million messages in a tick, if all free a dead node's objects | This was O12 of [jobs](jobs.md) |
| **The steward, and the catalog announces when that fails** | 20,000 messages a second at most, for all callers | It replaces relays, detours and passing on |

| What stops a repeated make | Outcome |
|---|---|
| The catalog draws the id | The worker could not undo a make whose answer it has not waited for |
| The make carries the revision of its first sending, and is refused if any job has ended since | At 80 ends a second, every failover would fail calls |
| **A mark for each maker** | 24 bytes, bounded |

## What it costs
- A make, an end and a free each wait for a commit, and raise `NodeUnreachable` while the catalog is away. A node has one request for frees open at a time, so they share commits.
- A holder that returns while the catalog is away serves what was freed meanwhile, until the catalog is back or its steward answers.
- The name of a freed dataset gives `ObjectLost` once its share is forgotten, since it looks like a mistyped one.

## What the simulator does not see
Of eight bugs that were planted in these paths, 1,000 seeds of `job-cases` caught four. The other four are not in its list, and rest on unit tests. A free has several ways to each holder, and the scripts seldom cut all but one.

| Planted | Seeds that failed | The test of that rule |
|---|--:|---|
| No free is announced | 0 | `RecordedFrees.ReachTheHoldersOfAPausedStewardBeforeTheyReturn` |
| `end_job` tells no watcher itself | 0 | `RecordedEnds.StopPutsIntoOpenSharesOnANodeThatIsCutFromTheCatalog` |
| A drain does not wait for an unrecorded end | 0 | None. An independent tester (a model) planted it, and `RecordedEnds.HoldUpADrainOnlyWhileTheCatalogIsThere` still passed |
| A returning node ignores the ends that it has missed | 1 | `RecordedEnds.ReachANodeThatWasAwayThoughAllOthersHaveRestarted` |

## Wrong guesses
- **That a forgotten share could wait for the verdict of a whole roll call.** In a rolling restart every call is void, so half of a tester's gets of long-ended objects raised `ObjectLost` after `0.9 T`. The census is now enough, and a reader whose steward is silent judges for itself. All 404 gets then raised `ObjectFreed` within `T/2`.
- **That a share which the catalog does not know could be called freed, as long as nothing was dropped.** A tester read a living object through another cluster's socket, and got `ObjectFreed`. A life's counter now starts at a hash of its incarnation, so the catalog can tell its own shares without keeping any.
- **That announcements could be a fixed `T/80` apart.** A loop of frees that each need one then ran at eight a second, even on one node. The pause is now 50 µs for each node.
- **That the steward could act on the catalog's notice at once.** The notice overtakes the caller's own `Free`, which then finds no records, and is answered before any holder has obeyed, with no silent one named. Hence the wait in F2.
- **That the catalog could count `--orphan-time` from the last report.** Nodes may have different values, so one that reports every four minutes would lose its job to a holder that waits two seconds. A report is therefore a lease.
