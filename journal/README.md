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

**Version 1.1 only fixes bugs,** most of which an independent review reproduced. [Each has an entry](bugs/README.md).

**Version 2.0 removes causes.** Seven bugs of datasets came from giving tools a second name for their files, so commands now get [a mount over the master copy](covers.md). Each call used to find out for itself who was alive,
and nodes now share [one view of the cluster](membership.md). The objects of [jobs](jobs.md) outlive any machine.

**Version 3.0 asks where it used to guess.** Version 2 inferred the cluster's facts from dials and silence, and made a mounted copy pass for its original. Each fix left a smaller unknown case, which became the next bug.
Now [a small catalog](catalog.md) records the members, the jobs and what they saved and freed, at [no cost that the main job shows](runs/cost-of-the-catalog.md). A snapshot has a name of its own, and [a misused ref raises](hidden-refs.md).

**Version 3.1 only fixes bugs.** Independent testers (models) found no fault in the data path, and over a hundred around it. Most were one of two mistakes: a call reported a success that nobody had checked, or work ran outside any budget.

**What is still open:** [some cases break a promise](../README.md#known-issues), `make soak` fails on [rare seeds](simulator.md), the job has run on 500 virtual machines but on no physical ones, most [goals for speed](../docs/performance.md) are missed, and the C++ is [a third over its goal](runs/cold-review-2.0.md).

## The records
### The shape
| Decision | Does it stand? |
|---|---|
| [The worker that makes an object owns it, and the ref says where to look first](ownership.md) | Stands for a worker's objects. Those of [jobs](jobs.md) have no owner |
| [No payload moves without a grant from the receiver](grants.md) | Stands, but for [standing credit](thin-exchanges.md#standing-credit) |
| [Pushes wait in one queue for each destination, and share the link by deficit round robin](push-scheduler.md) | Stands |
| [Nodes exchange plain structs over one TCP connection, with epoll and cubic](transport.md) | Partly: [probes](failure-detector.md), [the view](membership.md) and [fast links](connections.md) now have connections of their own |
| [A message's prefix says by how much it has grown, so a release works beside the one before](rolling-upgrades.md) | Stands |

### Moving bytes
| Decision | Does it stand? |
|---|---|
| [A broadcast is a swarm in which every node has six neighbours, mostly in its own rack](rings.md) | Stands |
| [Objects that are read together share one swarm](shared-swarms.md) | Stands |
| [A swarm saves CPU time by sending fewer packets, and nodes do not sleep between rounds](swarm-cost.md) | Stands |
| [A window holds just enough to fill the link, and less while small reads are arriving](windows.md) | Stands |
| [Extra threads own whole links, and start only on fast links](io-threads.md) | Stands, but [their number follows their work](fast-links.md) |
| [A copy is checked once for all its readers](verifying.md) | Stands |
| [A reader dials more connections to a fast holder, and depends on none of them](connections.md) | Stands |
| [Scatters to a busy node take turns, shortest first](scatter-turns.md) | Stands |
| [With the defaults, a swarm gets two seeders and more slack, and a node fewer threads](dense-with-the-defaults.md) | Stands |
| [Threads are counted with their decisions, and none exists only to send](dense-with-spread-copies.md) | Stands |
| [`dense` is bound by its cores, and its tail was one node that fell behind](time-of-dense.md) | Stands |
| [On fast links, a swarm's shares follow the link's best rate, and threads follow their work](fast-links.md) | Stands |

### Small objects
| Decision | Does it stand? |
|---|---|
| [A small call is one round trip to the node, and the caller reads its own reply](small-calls.md) | Stands, and a shared page now carries the round trip |
| [Millions of small objects get segmented tables and fewer, fuller exchanges](small-objects.md) | Stands |
| [Small objects travel in runs, and get a fetch only when they meet trouble](runs-of-objects.md) | Stands |
| [The Core keeps its one lock, and workers are answered outside it](under-the-lock.md) | Stands |
| [Every call is timed with the defaults, and the command's start is the worst](every-call.md) | Stands |
| [A thin exchange is one request and one reply](thin-exchanges.md) | Stands |
| [What is left of a small object's cost is spread thin, and the producers' part sets the time](producers-cost.md) | Stands |
| [Where the time of small objects goes, and which of a producer's frames were needless](time-of-small-objects.md) | Stands |
| [Remove six mechanisms that served only benchmarks](removals.md) | Partly: [one of the six came back](small-calls.md#the-hatch-comes-back) |

### Memory
| Decision | Does it stand? |
|---|---|
| [Workers cannot write to sealed objects, and a large put maps only its own pages](store-memory.md) | Stands |
| [Calls get memory in order, but may pass a call that has stalled](admission.md) | Stands |
| [A call books its whole share of every node before it saves anything](bookings.md) | Stands |
| [Cache that was read once is evicted before cache that is read often](eviction.md) | Stands |
| [Primaries spill to one nameless sparse file, and peers are served from it without using the store](spilling.md) | Stands |
| [The main job's calls under uneven and excessive load](limits.md) | Stands |
| [The heap has a fixed size, and malloc counts it](heap.md) | Stands |
| [Large objects are paged, and only small ones move](fragmentation.md) | Stands |
| [A node without privileges raises its neighbours' OOM scores](oom-killer.md) | Stands |
| [Long answers take turns, at the node that asks, at the steward and at the catalog](long-answers.md) | Stands |
| [An heir asks each member once which of its shares that member knows](surveys.md) | Stands |

### Failures
| Decision | Does it stand? |
|---|---|
| [One failure detector decides who is alive, with a second connection for probes](failure-detector.md) | Stands |
| [One small catalog records the cluster's facts, and answers only after its commit](catalog.md) | Stands |
| [Above etcd, one compare-and-swap is the lock, the lease and the commit](catalog-etcd.md) | Stands |
| [Every node keeps a view of the cluster, by five observers and flooding](membership.md) | Stands |
| [Only a lock proves that a life has ended, and only a newcomer stops for its name](lives.md) | Partly: the lock stands, and [the catalog](members-in-the-catalog.md) gives names |
| [The catalog says who is a member, and silence only retires or displaces one](members-in-the-catalog.md) | Stands |
| [A list is whole only if fewer lives are unsettled than it has copies](lists-by-audits.md) | Superseded |
| [The catalog knows what was saved, and witnesses know the rest](whole-lists.md) | Stands |
| [A job's home forwards the further copies, and answers once](forwarding.md) | Stands |
| [A key exists while its object is not freed, and its own bytes save it again](keys.md) | Stands |
| [The C interface is a thin shell over the C++ client, with refs as values](c-interface.md) | Stands |
| [On Kubernetes, the node and its workers share one directory as their `/dev/shm`](kubernetes.md) | Stands |
| [Through fsspec a key is a file, and only an absent key is an absent file](fsspec.md) | Stands |
| [A save replaces its manifest last, and a load detaches its job last](saves.md) | Stands |
| [A node answers for the cluster only once it has caught up, and no view ends a job](catching-up.md) | Partly: [the catalog](members-in-the-catalog.md) has replaced founding |
| [A congested node gets no further connections](congestion.md) | Stands |
| [The owner makes extra copies, repairs them and drains nodes, all as one job](durability.md) | Stands, but [a draining node moves a job's objects itself](drains.md) |
| [Cache in doubt is never evicted, and only the owners that an eviction comes to are asked](cache-in-doubt.md) | Stands |
| [Further copies go to eight partners on one ring](placement.md) | Stands |
| [A write passes over a late node, and repairs begin at suspect](passing-over.md) | Stands, but needs [evidence](own-link.md) |
| [A node holds a delay against a peer only if its own link works](own-link.md) | Stands |
| [A stop ends with one fixed step, and members inherit what the catalog lacks](last-step-of-a-stop.md) | Stands |
| [A node keeps one memory of slow peers, and turns early from one that alone holds a call up](slow-peers.md) | Stands |
| [A silent rack is met once, and a busy node believes a silent kernel](waves-at-scale.md) | Stands |
| [Jobs: a steward keeps the directory, and only the holders keep the data safe](jobs.md) | Partly: the catalog now has jobs, ends and frees |
| [Ends are kept as ranges, and a holder asks before an orphan gives way](ends-and-orphans.md) | Superseded |
| [The catalog records jobs and frees, and tells only the nodes that are concerned](jobs-in-the-catalog.md) | Stands |
| [A steward runs only when it has work](idle-jobs.md) | Stands |
| [A dataset that was put is a job's object, and has no protocol of its own](one-durability-protocol.md) | Stands |
| [A dataset with several copies is spilled as a last resort](spilled-datasets.md) | Stands |
| [Reading through a wave: the ref names two holders, and the steward only gives verdicts](reading-through-a-wave.md) | Stands |
| [A holder gives up a primary by pushing it, and SIGTERM drains](drains.md) | Stands |
| [A node never leaves by choice with a last copy](last-copies-in-drains.md) | Stands |
| [A drain's work follows its objects, and no round pays for idle things](work-follows-what-changed.md) | Stands |

### Using it
| Decision | Does it stand? |
|---|---|
| [A client connects again at its next call, and repeats nothing](reconnecting.md) | Stands |
| [A Python value is one object, and `asyncio` waits without a thread for each call](python-values.md) | Stands, but `asyncio` now uses [one completion queue](completion-queue.md) |
| [Scopes use only what Python documents, and free nothing when in doubt](scopes.md) | Stands |
| [A task is a plain function, and the driver counts handles](tasks.md) | Stands |
| [A ref that a task uses as a value raises](hidden-refs.md) | Stands |
| [A range gets a room of its own, and its holder vouches for its bytes](ranges.md) | Stands |
| [A shuffle is a child job, whose packs wait where they will be read](shuffles.md) | Stands |
| [Run asyncio's calls as fibers behind one completion queue](completion-queue.md) | Stands |
| [A Dask result enters the store only when plain Dask would serialize it](dask.md) | Stands |
| [A dataset is one object mapped over real files, and has no owner](datasets.md) | Partly: [a put is now a job's object](one-durability-protocol.md), and tools get [a snapshot](snapshots.md) |
| [Tools get the master copy's own name, with the node's copy mounted over it](covers.md) | Replaced by [snapshots](snapshots.md) |
| [No warden answers system calls for the programs under a cover](warden.md) | Gone with covers |
| [A path's copy looks like its master copy, or is not made](master-copies.md) | Partly: [links are followed again](snapshots.md) |
| [A file is the original, or an honest copy under a name of its own](snapshots.md) | Stands |
| [Workers speak to S3 through the machine's own libcurl](s3.md) | Stands |
| [The wheel is linked statically for glibc 2.28, with Zig as its compiler](wheels.md) | Stands |
| [One node surveys the cluster through the others' ordinary ports](operations.md) | Stands |
| [TLS follows the existing handshake, and a secret changes in three reloads](tls.md) | Partly: Noise has replaced TLS |
| [Nodes shake hands with Noise, and seal their own records](encryption.md) | Stands |
| [A node joins through any member, and only a silent node can be removed](joining.md) | Replaced by [the catalog](members-in-the-catalog.md) |

### Measuring
| Decision | Does it stand? |
|---|---|
| [Speed is the main job's time over its wire limit, with every byte checked outside the store](benchmark-harness.md) | Stands |
| [The main job also runs on separate machines, started by any launcher](real-machines.md) | Stands |
| [At full size, the job waits for its slowest machine](time-at-full-size.md) | A measurement |

### Testing
| Decision | Does it stand? |
|---|---|
| [A simulator runs the real decisions on real frames and bytes, from one seed](simulator.md) | Stands |
| [Real processes are harmed at random, and a checker written from the documents judges what clients saw](fault-test.md) | Stands |
| [Three real nodes talk to each other while the fuzzer interferes](fuzzing.md) | Stands |
| [Cluster tests strike through relays and namespaces, and leave nothing behind](cluster-tests.md) | Stands |
| [A folder's sources are compiled together](build-time.md) | Stands |
| [The folders of `src` follow the design, and the lint orders them](folders.md) | Stands |

### Runs and reviews
The records link to their long lists of runs, in `runs/`. That directory also has [the runs behind the performance page](runs/performance.md), [the profiles of the bulk path](runs/link-profiles.md), [every bug found](runs/bugs-found.md), [the long runs for version 1.0](runs/soak.md), [those for version 1.1](runs/soak-1.1.md), [a sample for version 3.0](runs/soak-3.0.md), [the fuzzers for version 1.1](runs/fuzzers-1.1.md), [the promise check for version 1.1](runs/promise-check-1.1.md), [that for version 2.0](runs/promise-check-2.0.md), [that for version 3.0](runs/promise-check-3.0.md), [what is only suspected](runs/leads-1.1.md), [an attempt on namesakes](runs/namesakes-2.0.md), [the reproducers for version 2.0](runs/reproducers-2.0.md), [the promises of jobs and members](runs/promises-of-2.0.md), [those of the catalog](runs/promises-of-3.0.md), [an independent test of version 3.0](runs/independent-test-3.0.md), [its review of changed tests](runs/changed-tests-3.0.md), [a second reading of those and of later ones](runs/second-reading-3.0.md), [a review of Noise](runs/review-of-noise.md), [a test of keys and shuffles](runs/independent-test-of-keys.md), [one of the release](runs/independent-test-of-the-release.md), [the cost of the fixes in version 3.1](runs/cost-of-3.1.md), [what is only suspected there](runs/leads-3.1.md), [jobs in the simulator](runs/jobs-in-the-simulator.md), [the main job under faults](runs/main-job-under-faults.md), and the findings of the reviews of [the code](runs/code-review.md), of [a second reading](runs/second-reading.md), of [a cold reading of version 2.0](runs/cold-review-2.0.md) and of [its security](runs/security-review.md), and of [a trial by a new user](runs/new-user.md).

## Terms
The **main job** broadcasts an index while it scatters and gathers small arguments. A **cold** run includes the index, and a **warm** one does not. The **wire limit** is the time that the busiest link needs for its bytes,
so a ratio of 1.0 is perfect. [Benchmarks](../docs/benchmarks.md) defines the profiles:

| `rack` | `wide` | `swarm` | `crumbs` | `larkspur` |
|---|---|---|---|---|
| 18 nodes at 10 Gbit/s | 600 at 100 Mbit/s | 1,000 at 100 Mbit/s | 600, uncapped, with 2 million objects | separate machines |

An object's **home** is the node where it was first placed, and a **primary** is a copy that is never evicted. A **piece** is one block in flight. `T` is `--timeout`, and a **tick** is a twentieth of it.
Numbers such as 3a are the [guarantees](../docs/guarantees.md). Figures separated by commas are separate runs.
