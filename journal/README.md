# Journal

Each record gives one decision: the problem, the options with their numbers, what the choice costs, and what we guessed wrong. Figures belong to the commits that a record names.
The [documents](../README.md) describe Plasmid as it is now.

## The story
**The shape came from reading.** From Ray we took [ownership](ownership.md), but kept the owner off the reader's path. From Homa we took [grants](grants.md), which bound a receiver's memory whatever the number of senders.
[Pushes](push-scheduler.md) are offers in front of those grants, so there is one data path, on [plain TCP](transport.md). All of that has lasted.

**Then we raced designs, on [one benchmark](benchmark-harness.md).** A broadcast became [a swarm with six neighbours for each node](rings.md), which beat a random graph and striped trees.
[Windows](windows.md) learned to fill long links without delaying small reads, and [threads](io-threads.md) paid off once they owned whole links. On 600 nodes, the main job went from 1.44 to 1.16 times the least that its links allow.

**Some of that speed was an illusion.** We had tuned with a thousand nodes on one machine. On [separate machines](real-machines.md), [sleeping to batch events](swarm-cost.md) made the job slower, and
[the tricks for small calls](small-calls.md) weakened a promise for a load that no user has. We [removed six mechanisms](removals.md), and accepted slower benchmarks.

**Failure handling went wrong in another way.** The [simulator](simulator.md) and the [fault test](fault-test.md) kept finding late and false errors. At first we reworded the promises, and then we added a rule for each failing seed, until there were nine clocks.
A healthy cluster under load still gave 144,000 false errors. [One failure detector](failure-detector.md), designed on paper first, replaced them all. The same tests showed that [a repair could lose data](durability.md).

**Two interfaces were built twice,** after reviews tried them as users would. [Dask](dask.md) programs had silently given other answers, and tools could not use our paths until [datasets](datasets.md) made them real files.

**What is still open:** [some cases break a promise](../README.md#known-issues), the job has never run on 600 real machines, and the goals for [two million small objects](small-objects.md), [all-to-all reads](windows.md#the-decision) and [encryption](encryption.md) are missed.

**Version 1.1 only fixes bugs,** most of which an independent review reproduced. [Each has an entry](bugs/README.md).

**Version 2.0 removes causes.** Seven bugs of datasets came from giving tools a second name for their files, so commands now get [a mount over the master copy](covers.md). Each call used to find out for itself who was alive,
and nodes now share [one view of the cluster](membership.md). The objects of [jobs](jobs.md) outlive any machine.

## The records
| Subject | Decisions |
|---|---|
| The shape | [Ownership](ownership.md) · [Receiver-driven grants](grants.md) · [The push scheduler](push-scheduler.md) · [The transport](transport.md) |
| Moving bytes | [Six neighbours on rings](rings.md) · [Shared swarms](shared-swarms.md) · [A swarm's CPU cost](swarm-cost.md) · [Window sizes](windows.md) · [Threads](io-threads.md) · [One check for all readers](verifying.md) · [Several connections](connections.md) · [The main job on fast links](fast-links.md) |
| Small objects | [One small call](small-calls.md) · [Millions of objects](small-objects.md) · [Runs of objects](runs-of-objects.md) · [Six removals](removals.md) |
| Memory | [Writing to the store](store-memory.md) · [Admission](admission.md) · [Bookings](bookings.md) · [Eviction](eviction.md) · [Spilling](spilling.md) · [A fixed heap](heap.md) · [Fragmentation](fragmentation.md) · [The OOM killer](oom-killer.md) |
| Failures | [One failure detector](failure-detector.md) · [One view of the cluster](membership.md) · [A congested node](congestion.md) · [Copies, repair and drain](durability.md) · [Eight partners](placement.md) · [Jobs](jobs.md) · [One durability protocol](one-durability-protocol.md) · [Reading through a wave](reading-through-a-wave.md) · [Handovers and SIGTERM](drains.md) |
| Using it | [Python values](python-values.md) · [Scopes](scopes.md) · [Tasks and handles](tasks.md) · [Ranges, locations and a job's waits](ranges.md) · [One completion queue](completion-queue.md) · [Dask](dask.md) · [Datasets](datasets.md) · [Covering master copies](covers.md) · [Master copies](master-copies.md) · [The wheel](wheels.md) · [Watching a cluster](operations.md) · [Encryption](encryption.md) · [Joining](joining.md) |
| Measuring | [The benchmark](benchmark-harness.md) · [Real machines](real-machines.md) |
| Testing | [The simulator](simulator.md) · [The fault test](fault-test.md) · [Fuzzing](fuzzing.md) · [Cluster tests](cluster-tests.md) · [Build time](build-time.md) |

The records link to their long lists of runs, in `runs/`. That directory also has [the runs behind the performance page](runs/performance.md), [every bug found](runs/bugs-found.md), [the long runs for version 1.0](runs/soak.md), [those for version 1.1](runs/soak-1.1.md), [the fuzzers for version 1.1](runs/fuzzers-1.1.md), [the promise check for version 1.1](runs/promise-check-1.1.md), [that for version 2.0](runs/promise-check-2.0.md), [what is only suspected](runs/leads-1.1.md), [the promises of jobs and members](runs/promises-of-2.0.md), [jobs in the simulator](runs/jobs-in-the-simulator.md), [the main job under faults](runs/main-job-under-faults.md), and the findings of the reviews of [the code](runs/code-review.md), of [a second reading](runs/second-reading.md) and of [its security](runs/security-review.md), and of [a trial by a new user](runs/new-user.md).

## Terms
The **main job** broadcasts an index while it scatters and gathers small arguments. A **cold** run includes the index, and a **warm** one does not. The **wire limit** is the time that the busiest link needs for its bytes,
so a ratio of 1.0 is perfect. [Benchmarks](../docs/benchmarks.md) defines the profiles:

| `rack` | `wide` | `swarm` | `crumbs` | `larkspur` |
|---|---|---|---|---|
| 18 nodes at 10 Gbit/s | 600 at 100 Mbit/s | 1,000 at 100 Mbit/s | 600, uncapped, with 2 million objects | separate machines |

An object's **home** is the node where it was first placed, and a **primary** is a copy that is never evicted. A **piece** is one block in flight. `T` is `--timeout`, and a **tick** is a twentieth of it.
Numbers such as 3a are the [guarantees](../docs/guarantees.md). Figures separated by commas are separate runs.
