# An independent test of version 3.0

2027-01-10. An independent tester (a model), who wrote none of the product, tried each feature on real processes as it arrived, from the manual.
Nodes had a network namespace each and were encrypted. `T` was 2 s unless a row says otherwise. Other work shared the cores, so times are only rough.
[Another page](changed-tests-3.0.md) reviews the tests that were changed, and [a third](promises-of-3.0.md) has the new promises.

## The arguments that a case has no fix
| Case | Verdict |
|---|---|
| Cache is evicted before any sign of its primary's loss | Holds. It did not cover a reader that evicted cache *after* a sign, which was then fixed |
| The kernel kills a node for a neighbour | Holds for the kill. A store that outlives its process would prevent the loss. Two copies do not help if the same task overruns on both machines |
| No room is left for a repair, or for a stopping node's last copy | Holds only because a confirmed copy is never taken back. Otherwise a last copy could take the place of another object's second. The failure model now says so |
| A device or another client writes a file that is being put | Holds only for a writer that pauses or restores its bytes in step with two readings. **A lease does not rule out a local writer on an overlay:** after `mmap` and `close`, `F_SETLEASE` was granted, and the times stayed the same. Such puts are now refused |
| A task tests a hidden ref with `is`, or on a thread of its own | Holds for `is`, and also for `type`, `id` and `callable`. **Refuted for threads:** wrapping `Thread.start` follows them, and that was built |
| A task uses a ref that its callback has just made | Holds, unless right programs are refused too |
| A signal that only asks for progress costs a run its outputs | Holds |
| A last node with the only copies does not stop on SIGTERM | Holds: it cannot tell the end of a cluster from the loss of the others |
| As a container's first process, a node drops a SIGTERM in its first 4 ms | Holds: the dynamic loader is still running. Seen 8 times in 8 |

## The catalog's design, on paper
Before any code, 27 counter-examples and traps went to the authors. These were the worst. Each was later tried on real nodes, though none could be timed exactly.

| Sequence | Harm |
|---|---|
| A holder has seen no revision since a backup, and is given a newer job's copies. The backup is restored | It accepts the old history, hears "unknown job", and drops them |
| The answer "unknown share" is delayed while the founder opens that share again | A new put is dropped |
| A member restarts after a share was closed, and so forgets its fence | A confirmed put is in no list |
| A drain moves an unpublished copy to a node that has already answered the roll | The same |
| The caller of `refs` reaches the catalog and no node | All seems lost, and `free(error.lost)` empties a sound job |
| A doubt is accepted while its founder goes on putting behind a cut | Its return destroys confirmed objects |
| `end_job` returns at the commit, before a node with an open share has heard | A put succeeds in an ended job |
| `stop --all` changes the id while a node is paused | That node runs for ever |

## What was tried, and held
| Subject | Cases |
|---|---|
| Stray writes | 14, with Arrow, pandas, Polars, columns, ranges, forks and 70,000 values |
| Last copies | 34: a get, put, push, dataset or SIGTERM needs the room, while the owner is paused, cut off or dead. Three holders at once; a full heap; a paused reader |
| Drains | 42,000 objects in 14,000 shares took 0.93 s, against 0.51 s for 48,000 in 7. They had taken 5.4 s. Also 400 workers, half of the nodes at once, and SIGTERM at 60 moments of a start |
| Snapshots | About 80, as an ordinary user: odd names, links and modes against `cp -RLp`; 11 ways to change the copy, during and between jobs; a free or a restart in mid-run; mapped writers |
| S3 | 15 round trips with moto: keys that no file can have, markers, two pages, `Content-Encoding` |
| The catalog's directory | 25: missing, empty, damaged, in use, removed while in use, on a full disk, and eight `--init` at once |
| Members | Two clusters that swap addresses, pods that swap names, one DNS name for all, reboots in a row, a power cut of everything, retiring and returning, `stop --all` beside paused nodes, and the tutorial as written |
| A dead catalog | Gets, pushes, repairs and a drain went on. So did puts into an open share, while three of six nodes died, paused or left. Other calls raised after `0.8 T` |
| A writer vanishes | `refs` was whole after `0.7 T` |
| A tenth of 100 nodes vanish, `T` = 4 s | `jobs` answered at once, and `refs` after `0.77 T` |
| One of ten nodes is replaced without notice every 12 s for ten minutes, `T` = 10 s | All but one wrote to one job. Each of 488 lists was whole, and all 100,071 objects could be read |
| Puts that the catalog has not heard of | Seven orders of drains, restarts and joins around their founder's death. No list was short |
| etcd, `T` = 10 s | Three machines, each with a member and a catalog, were hit in turn under load. No answer was wrong in 10,389 rounds. A kill, a power loss, a pause or a cut failed no call, but the slowest took 7.9 s of the 8 allowed. **With one machine cut from the other two only, three calls raised** |
| Large lists | 800,000 objects with every other freed, listed by an heir in 0.2 s. 500,000 lost and accepted |
| The catalog's state | 11 rows after 1,000, 2,000 and 3,000 jobs had ended |

## What was found
| Kind | Finding | Outcome |
|---|---|---|
| Loss | With the catalog dead, a restarted node was ready and healthy without having joined. A rolling restart then piled all data on the last node, to be killed there | Fixed |
| Loss | A `stop --all` that had failed discarded the cluster when the catalog thawed | Fixed |
| Wrong answer | Holders that had been cut from the catalog accepted an old directory, and called a living job ended | Fixed |
| Wrong answer | Another cluster's living object was called freed | Fixed. A `free` of it still returns and frees nothing, and a get here then says `ObjectFreed` |
| Wrong answer | A ref from a `multiprocessing` queue or manager passed as the task's own | Fixed |
| Wrong answer | Puts that raised on a node cut from the catalog stayed in the list | Documented as an exception, and not fixed |
| Wrong answer | In heaps too full for repairs, `objects_short_of_copies` summed to 2,618 where 5,162 were short | [Open](../bugs/jobs-full-heaps-count-too-few.md) |
| False error | During a rolling restart, a third of the gets of an ended job's objects gave `ObjectLost` | Fixed |
| False error | In full heaps, `refs` blamed living nodes for over 80 s | Fixed |
| False error | `lru_cache` by an unread ref raised in the second task | Fixed |
| False error | On a node that had not joined, `copies=3` gave `InvalidArgument` | Not seen again |
| Late error | A put beside a drain, with a silent catalog, raised after `1.6 T` | Fixed |
| Misleading | `plasmid status` hid a dead catalog. Errors did not name the catalog for a dataset's free, nor the node to remove for cache in doubt | Fixed |

## The promise check
| Commit | Profiles | Seeds | Calls | Violations |
|---|---|---|--:|---|
| 92dbf09d, without a catalog | `jobs` | 5512907 | 81,043 | 4, traced below |
| 5880bd87 | `catalog`, `outages` | 300102 | 93,407 | 20: the two false errors above about `copies` and a dataset's free |
| 109ee884 | `jobs`; `heirs`, `waves` | 5512907; 300103 | 241,527 | 0 |
| 79b02dda | `datasets`, `notices`, `joins`, `outages` | 300104 | 150,910 | 0 |
| 79b02dda | `mixed`, `detached`, `rolling` | 300105 | 124,161 | 2: one get of an ended job's object, as above |
| ea6b1257 | `catalog`, `outages`, `jobs`, `churn` | 300106 | 210,434 | 6: five for a dataset's free, and a get like the last, on a node cut from the founder |
| f98fe486 | `catalog`, `rolling`, `jobs`, `outages` | 300107 | 152,392 | 1: an `ls` whose catalog came back 0.2 s before its deadline named every member, and not the catalog. It is not fixed |
| 37168fa9 | `heirs`, `scarce` | 300108 | 116,674 | 0 |

**Seed 5512907** had been left untraced. Each of its errors was a put into a job that had been made behind a cut. The putting node could not tell that job from one that had ended, and raised `NodeUnreachable`, though its own copies had room. The catalog now answers that question.

**The new rules were wrong in six ways at first,** which gave 218 more violations. Each was traced in the record before the rule changed, and the same records were then judged again:
- A node that had not joined was counted as up.
- A freed object was expected to give `ObjectFreed` to a reader with no catalog and no founder.
- Detached objects were taken to have one share, and not one for each number of copies.
- A put's time limit did not count the catalog's absences.
- `locations` had been given the stricter rule of `refs`.
- A node that is drained by hand, and gets SIGINT in the middle of a put, was expected to leave no doubt.

## Planted bugs that the simulator missed
Six new planted bugs were taken off the list, since too few seeds caught them. Each was then planted against the related unit tests.

| Bug | Caught by |
|---|---|
| No free is announced; `end_job` tells no watcher; a closer finds nothing | The tests that their entries name |
| A returning node ignores missed ends | `EndedJobs.AreNotRevivedAfter...`, and not the test that its entry names |
| A drain ignores an unrecorded end; a loss needs no verdict | No unit test. These are gaps |

## Not tried
A real power cut or a disk that ignores `fsync`; NFS; real systemd, Kubernetes and Slurm; Amazon's servers; over 100 nodes; `plasmid.aio` and C++ for the new calls; etcd under the promise check, or with TLS, a full disk or a restore.

## Wrong guesses
- That the danger lay in the closing of shares. None of the short lists that were found on paper could be made to happen.
- That a node is safe to call ready once it serves its own workers. The worst finding came from following the manual's rolling restart, and needed no race.
