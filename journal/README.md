# Journal

There is one entry for each key decision: the problem, the options with their numbers, why one won, and the wrong guesses.
An entry describes the code as it was when the entry was written. The [documents](../README.md#more) describe it as it is now.

## Moving bytes
| Entry | What was decided |
|---|---|
| [first-design](first-design.md) | Before anything ran: plain structs on the wire, epoll, and one connection for each pair of nodes |
| [rings](rings.md) | A broadcast is a swarm in which every node has six neighbours. That beat a random graph and striped trees |
| [racks-rings](racks-rings.md) | The rings follow racks, or else addresses, and a third of the nodes have one far link |
| [shared-swarms](shared-swarms.md) | Objects that are read together share one swarm, whatever their sizes |
| [window-slack](window-slack.md) | A reader's window covers 8 ms of its link, and a sender's 3 ms |
| [prompt-neighbours](prompt-neighbours.md) | A node asks most of the neighbours that answer soonest. Giving more to nodes that lag made things worse |
| [swarm-cost](swarm-cost.md) | A swarm's cost is packets and wakings, so announcements ride on other frames and (until [removals](removals.md)) a node on a slow link batched its events |
| [crowding](crowding.md) | No longer stands: see [removals](removals.md). A node batches its events only while it is short of processor time, and then it and its peers keep more in flight |
| [send-thread](send-thread.md) | A second thread for sending was built and removed: it cost CPU time and gained nothing |
| [io-threads](io-threads.md) | Extra threads own whole links, and a node starts a fixed number of them on fast links |
| [io-uring](io-uring.md) | epoll stays, since io_uring saved nothing |
| [congestion-control](congestion-control.md) | Cubic, or else reno, instead of BBR; and a fast link's socket holds a whole window |
| [huge-pages](huge-pages.md) | The store keeps its huge pages, though they gain less than we expected |
| [long-links](long-links.md) | Windows are sized by each peer's own delay, which fills fast links with long round trips |
| [sender-window](sender-window.md) | A sender's window is limited in bytes, because equal turns did not give destinations equal shares |

## Small objects
| Entry | What was decided |
|---|---|
| [removals](removals.md) | Six mechanisms that served only benchmarks are gone, and a small put carries its bytes in one round trip |
| [small-calls](small-calls.md) | A caller reads its own reply, and spins in a run of short waits |
| [small-objects](small-objects.md) | Tables grow in small parts, readers of a popular object are passed on, and small reads overtake large ones |
| [small-objects-again](small-objects-again.md) | A reader asks fewer peers at once while they are slow to answer, and a pusher does not rest |
| [short-waits](short-waits.md) | A small read waited in sockets and long rounds, so blocks, rounds and (while such reads come) windows are smaller |
| [cold-memory](cold-memory.md) | Since removed. `crumbs` waits for memory, so a busy node's heap is in huge pages; and how to measure 1% on a noisy machine |
| [one-driver](one-driver.md) | Since removed. Two threads make the sends of a wide scatter, if there are cores to spare |
| [crowds](crowds.md) | Since removed. A fast run of puts writes through a mapping, and a run of calls passes through shared memory |

## Memory
| Entry | What was decided |
|---|---|
| [admission](admission.md) | Calls get room in order, but others may pass one that has stalled, and tiny ones need not wait |
| [large-puts](large-puts.md) | A large put is copied by several threads, through a mapping of its own pages |
| [spilling](spilling.md) | Primaries spill to one nameless sparse file, and peers are served from it without taking room in the store |
| [fragmentation](fragmentation.md) | Unpinned objects are slid together in short steps. Evacuating them was quicker, but could not always make room |

## Failures
| Entry | What was decided |
|---|---|
| [failure-detector](failure-detector.md) | One detector with a second connection for probes, eager recovery, and one deadline for each awaited object |
| [proof-of-life](proof-of-life.md) | No longer stands: see [failure-detector](failure-detector.md). An answer proves life only as of when its question was sent, so old answers cannot delay an error |
| [one-deadline](one-deadline.md) | No longer stands: see [failure-detector](failure-detector.md). Each waiter has one deadline, which only a sign of a whole copy puts off |
| [swamped-nodes](swamped-nodes.md) | No longer stands: see [failure-detector](failure-detector.md). A crowd asks a slow node for less, and a starved node reads all its sockets before it judges anyone |
| [blaming-an-owner](blaming-an-owner.md) | No longer stands: see [failure-detector](failure-detector.md). One packet proves a node and its owner, an owner is blamed only on evidence, and a crowd is answered in batches |
| [slow-dials](slow-dials.md) | A connection that does not open is kept while fresh ones are tried beside it, so a healed network is noticed quickly |
| [durability](durability.md) | First copies, repairs and drains are one job, which the owner does |
| [sweep](sweep.md) | After news of a holder, an owner changes roles in one pass and looks for repairs in steps |
| [rack-placement](rack-placement.md) | An owner learns a node's rack by probing it, and looks for holders in long strides |
| [promotion](promotion.md) | A home that was only silent keeps its primary, and a cached copy is hashed again before it counts as one |

## Using and running it
| Entry | What was decided |
|---|---|
| [python-values](python-values.md) | A Python value is one object, and `asyncio` waits without a thread for each call |
| [dask](dask.md) | A Dask result enters the store only when plain Dask would serialize it |
| [datasets](datasets.md) | A dataset is one object, mapped over real files. It has no owner, and a keeper that knows too little asks everyone |
| [files](files.md) | Replaced by datasets. An object that tools will open is a file of its own from the start, which needs no root and no second copy |
| [wheels](wheels.md) | The wheel is linked statically for glibc 2.28, with Zig as its compiler |
| [operations](operations.md) | One node surveys the cluster over the others' ordinary ports |
| [encryption](encryption.md) | TLS follows the existing handshake, with a key derived from it, and a secret changes in three reloads |
| [local-clusters](local-clusters.md) | A local cluster claims its ports through the kernel, and leaves nothing behind whatever is killed |

## Measuring
| Entry | What was decided or found |
|---|---|
| [benchmark-harness](benchmark-harness.md) | Tasks gather refs as they arrive, and check every byte by generating it again |
| [baseline](baseline.md) | Speed is measured against commit 8195d46. Every run since is listed |
| [runs/2027-01-05](runs/2027-01-05.md) | Timings of racks, faults, gathers and encryption on an idle machine. `swarm` and `crumbs` are slower than at c6586bb |
| [against-ray](against-ray.md) | Ray runs the same worker code on the same links, with each doubt settled in its favour |
| [real-machines](real-machines.md) | Any launcher starts the benchmark across machines. It has run on 256, and never on 600. One of the two full runs there lost 30% of the source's link to relays with no subscribers |

## Testing
| Entry | What was decided or found |
|---|---|
| [simulator](simulator.md) | The simulator runs the real decisions on real frames and bytes, from one seed |
| [fault-test](fault-test.md) | Real processes are harmed at random, and a checker written from the documents alone judges what clients saw |
| [last-violations](last-violations.md) | Stands in part: see [failure-detector](failure-detector.md). A holder says why it has no copy, an owner's waits for candidates overlap, and five checks were wrong |
| [failure-tests](failure-tests.md) | To strike at a chosen moment, tests use both TCP relays, which need no root, and network namespaces |
| [fuzzing](fuzzing.md) | Three real nodes talk to each other while the fuzzer interferes |
| [planted-bugs](planted-bugs.md) | Known bugs are planted one at a time, to show that the simulator's checks can fail |
| [maintainers-review](maintainers-review.md) | What a new reader found in the code, the names that changed, the tangles that were redesigned, and what is still tangled |
| [security-review](security-review.md) | Someone who had not written the code attacked it: what was found, what was fixed, and what is left |
| [bugs-found](bugs-found.md) | Every real bug: its symptom, its cause, what found it, and the fix |
