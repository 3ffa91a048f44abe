# Suspected in version 2.1

None of these has been traced, or has a test that shows it. Each was seen in a run that does not repeat, or was found by reading, mostly in version 2.0.
A later fix may have removed some. The confirmed bugs are the [known issues](../../README.md#known-issues), and [some leads of version 1.1](leads-1.1.md) are unsettled too.

## Could be a loss or a wrong answer
| What | Evidence |
|---|---|
| One wave in six on 600 nodes failed four tasks. One error was a false `ObjectLost`, and the others were not kept | [Separate machines](../real-machines.md). Version 3 gave [such errors on one crawling machine](crawling-machine.md) |
| A node evicted cached copies whose owner was paused and whose home was frozen, when a stopping node offered it a last copy | `test_a_stopping_node_costs_a_paused_worker_no_possible_last_copy` failed once at 2c9bd638 on overloaded cores, and passed eight times after. Its cause is unknown. [Neither 820 runs nor about 4,000 forced orders](#the-evicted-cache) show a way to it |
| `locations` gave no holder, and no error, for a job's object just after its only holder had thawed | `test_locations_raises_only_for_the_objects_that_a_paused_node_may_have` failed once at 892eef05. [Fixed](../bugs/jobs-locations-was-empty-after-a-thaw.md) |
| Freed objects were listed nine times, and one was served | An independent tester's run with a rack's outage. [Its likely cause is gone](../bugs/jobs-free-dies-with-its-recorders.md), and a test plays that outage |
| A namesake may replace a member's connection, and deny that member's copies | By reading. [Fixed](../bugs/node-namesake-denies-a-copy.md) |
| Network filesystems other than NFS and FUSE may give stale pages that another process has mapped | Not so on SMB, where [another bug was found and fixed](../bugs/datasets-smb-could-not-be-read.md). All are read past the cache |

## Could be a hang
| What | Evidence |
|---|---|
| A put with two copies never ended on a node that ran 256 times slower | [Seed 9000001977](../bugs/owners-late-answers-counted-as-silence.md), which passes at f3d78f63 |
| Drains and puts took up to 37 s, and copies were late | The promise check on starved hosts, seeds 5501, 5502, 5903 and 5906 |
| A seed of 1,000 nodes never finished | [Seed 10999](../simulator.md) |
| Readers of a silent source waited over `5 T` on shared cores | [A reproducer](promise-check-2.0.md), and again at 8815c0d1 |

## Could be a false or late error, or a leftover
| What | Evidence |
|---|---|
| A false `StoreFull` when 100 producers scattered to one home | One run, while [the wave](../../docs/benchmarks.md#while-machines-vanish) was being extended. [One cause is fixed](../bugs/store-hot-home-fills-its-partners.md) |
| `datasets.ls` named sound members and not the catalog, which had come back at `0.73 T` | The promise check's `catalog`, twice. [One cause](../bugs/datasets-ls-waits-twice.md) was fixed afterwards, and the profile was not run again |
| Nodes stood still for up to 7 s, which gave 610 violations | The promise check, seed 5901. Probably [a draft's wait for every core](../bugs/store-new-pages-wait-for-every-core.md) |
| Storms of resets gave false errors on starved hosts | The promise check, seeds 5201 and 5505 |
| A scatter failed within 49 ms, just after its destination had restarted behind a cut | The promise check, `drains` 5907. Probably the check's fault |
| Freed objects gave `ObjectLost` after most nodes had died | The promise check, `waves` 5503 and 5507. Probably the check's fault |
| During rotating drains, a put with two copies raised "it no longer has a copy" | An independent tester, in 8 runs. A job's put now [begins again](../bugs/jobs-scatter-fails-for-a-restarted-home.md) after that failure. The runs were not repeated |
| A job's first scatter failed for healthy destinations when one was silent | An independent tester, 3 times. Not in 160 later scatters beside a frozen or killed node, about 100 of them a job's |
| 134 of 56,007 errors were late. Scatters took up to `1.64 T` under overlapping cuts | An independent tester's record |
| Among 16 nodes or more, a cut of nearly `T/2` on a long path may fail calls | [By reasoning](../congestion.md) |
| A repair may be late if a proxy swallows the bytes of one of over 128 holders, or if all of a holder's pongs are slow | By reasoning, after [two](../bugs/owners-many-holders-hide-a-partial-cut.md) [fixes](../bugs/owners-late-pong-hid-a-cut.md) |
| The death of a tenth of 2,000 nodes took `1.08 T` to be known | [A benchmark](../membership.md) |
| A node took no second copies for about 5 s after a scatter | The set-up of a tester's script |
| Second copies of a new cluster did not go to the next node on the ring | The set-ups of three reproducers of earlier bugs, which so could not run at 8815c0d1 |
| Beside datasets, a get, an open or a free fails without cause, and once a copy outlived its free | [A few seeds in 20,000](../spilled-datasets.md#what-the-simulator-showed) |
| Gossip grows after a pause under overload | [The experiment `storm`](../simulator.md) |
| Three tests failed under TSan, and two of them under ASan | [The long runs](soak-2.0.md). Probably the sanitizers' cost |

## Tried, and not shown
Each had one set-up on real nodes, at c688f438 or f3d78f63, so none is ruled out.

| What | The set-up |
|---|---|
| [A get whose only holder is down takes over `T/5`](../membership.md) | Four gets from a frozen holder were all in time |
| [Two stewards undo each other's work under a lasting partial cut](../jobs.md) | With the founder cut off from two of three nodes, no byte moved after `3 T`. [The simulator has since shown it](../bugs/jobs-rare-seeds-fail.md), beside a quota |
| [A scope leaks behind 2 million unfinished frees](../bugs/client-clogged-connection-dropped-a-scopes-free.md) | Behind 3 million, on a paused node, its object was freed |

## Traced for version 3.0
| What | Outcome |
|---|---|
| A thawed home lacked its copy, in `scarce` with seed 5601 | It had been [traced and fixed](../bugs/jobs-heir-demotes-a-home.md), under the same profile, seed and commit |
| [A frozen owner was reported as ended](../membership.md#a-frozen-owner-that-was-once-reported-as-ended) | That run's cause stays unknown. One of its four possible causes has gone since: a node that has never had the owner now counts as silent. The simulator already failed if a primary was dropped for a living owner, and now also fails if any error says that one has ended. No seed does |
| SIGTERM drains reached their deadline with 2 and 6 objects left, in the promise check's seeds 5304 and 5401 | Each was beside a dark machine, and that version left a silent worker's objects where they were. A node now hands on their last copies, and logs as left only their further copies, which need the worker: `test_sigterm_loses_no_object_whose_owners_node_is_paused`. Those two runs were not replayed |
| A home did not keep its primary (2a) | Seed 9000073872 was [a bug](../bugs/drains-cancelled-drain-cost-a-home-its-primary.md). Seed 17000000116 has passed since bdb08c49, and was not traced |
| A scatter from a nearly full store to a frozen node raised after `1.01 T`, once, with `T` at 2 s and overloaded cores | The verdict comes at `0.9 T`, as in calls with room to spare (1.803 to 1.818 s in eight runs). Only then is the frozen node's room free for the healthy node's objects, and sending those took 0.07 to 0.18 s more at a load of 160. The test subtracts only the main threads' waits for a core. Nothing was changed |

## The evicted cache
At 7203773b the test's first form, which did not wait for the worker to stop, passed 700 runs on four cores at a load of 60 to 160. So did 120 runs in which the worker stopped up to 1.5 s late, and in half of which both other nodes were paused at random for up to 2.5 s.

| Guess | Why it does not explain the failure |
|---|---|
| The worker was still running, and answered | A worker that runs promotes those copies, since the home does not answer a new probe. The late stops show that |
| The offer came without word of a loss | In eight traced runs the first offer always had it, and a later one without it waits for the round that the first has asked for |
| An old pong of the home counted as an answer | `HolderProbe` takes only a pong to a ping that left after the question |
| The owner's `HolderLost` lost a race with the offer | No such message is sent here, since the draining node makes the offers itself |

What would give just that failure is a SIGCONT to both stopped processes, or the worker's death, from outside the test. Nothing shows that either happened. The test now prints the worker's state and the logs if it fails.

### Forced orders
Real runs rarely meet a narrow order, so the simulator now plays this test: `StoppingBesideCache`, in a third of the seeds of `last-copies`. The worker pauses before the SIGTERM, or from a quarter of a message's latency to `2 T` after it. The cache's node and the stopping one are paused or cut off up to three times meanwhile.

| Code | Seeds of that kind | Seeds that evict a possible last copy |
|---|---|---|
| As it is | 12,000 | None |
| With no word of a loss in the offers, as a planted bug | 600 | 33 |

The script's first check wanted each copy to stay on its node, and two seeds failed that. In both the worker was still running, and had made primaries on other nodes, so the eviction was right. The real test has no such node.

By reading, a doubt ends in only three ways: the owner's answer, another node's list, and the owner's end or orphanhood. In the test no other node can answer, since one is frozen and the other drains. An owner counts a home only after a probe that was sent after the question.
That leaves the worker's death, as by the kernel on a machine that was short of memory. It cannot be shown any more. The gate's code has not changed since that failure.

One other seed, 5000009348, failed. A node that had been cut off learnt of an owner's end from its next report, 75 ms before the check that all nodes are idle, and still had a tick due. Nothing was lost, and why that report came only after `5 T` is not traced.
