# The Core keeps its one lock, and workers are answered outside it

2027-01-10. **Stands.** Valkey is still faster on batches. [Every call](every-call.md) has the other calls' times.

## The problem
In `dense` the lock was [held half of the time](dense-with-the-defaults.md#the-lock). The goal was 10 µs under it for each object of a producer, and nothing measured that.
The target allows 14, since a producer's node has 9 s for 640,000 objects.

## What it costs
A node now counts the time itself, as `busy_microseconds`. That takes two more readings of the clock for each release of the lock. It is wall time, so it grows on a machine that is short of cores.

This is `plasmid bench producer --runs 2`, encrypted, on 32 cores of an EPYC with no other work: one producer's node among 96, on a core of its own, with objects of 1 to 200 KB and four for each peer.
It was run once, and its host withheld some CPU time in the same minutes. It includes [other changes](thin-exchanges.md) of that day, and the code before them has no such count.

| µs for an object | The node's CPU | Under its lock |
|---|--:|--:|
| Plain | 30.0 | 4.6 |
| A job of one copy | 23.6 | 3.8 |
| **A job of two** | **30.9** | **6.9** |
| Detached, with two | 41.5 | 10.3 |
| The goal for a job of two | 40 | 10 |

Until then that benchmark ran in clear text unless it was given `--encrypt`: its own option was overridden.

The profiles below are from a machine with a load of 60 to 150, where the same work took three to five times as long. Only their shares mean anything.

| Share of the time under the lock, at 7203773b | That producer, in clear text | The producers' node of `dense` |
|---|--:|--:|
| Writing to workers | 6% | 3% |
| Reading from them | 3% | 2% |
| `malloc` and `free` | 11% | 7% |
| Seals | 14% | 5% |
| Holders' reports to the steward | | 10% |
| Asking requests what they wait for | 3% | 2% |

No function of ours had 5%. Callgrind counts 11,000 instructions for an object that a producer scatters into a job, 6,600 for one that a task gathers, and about 8,000 for a round in which nothing happens.
At 7 µs an object, a core runs about half an instruction in a cycle. **So the time goes on cache misses,** of which callgrind's model has 30 for each object. Payload passes through the same caches between an object's steps.

## The changes
None was timed alone, since each is smaller than the noise of a run. The figures are what each removes from a profile.

| Change | What it removes |
|---|---|
| A round's replies are written without the lock, all in one release | 3 to 6% of the hold, and up to a sixth where cores are idle and each reply wakes one. It saves no CPU time |
| Records lie in groups of 4,096, so their tree has half the levels | A part of the 3 to 6% that lookups took at a steward |
| An erased record leaves a gap, until half of its block are gaps | Most of 2,100 instructions, of the 3,900 that a free cost its steward |
| A set of numbers is made from a sorted copy | 0.7 insertions into a tree, and as many allocations, for each object |
| A look at a gather's wait stops at the first parcel that is under way | 1% of a task's node in `cohort` |
| The heap's count reads a block's size from its header | 1 to 3%. `malloc_usable_size` also read the next block's |
| A round works out the Core's deadline once | 850 instructions a round |
| A batch asks for its numbers together with its room | One round trip to the node for each batch of a job |

## Not built
| Option | Why |
|---|---|
| A sharded Core | The goal is met without it, and the store's admission, eviction and bookings all count on one table |
| Reading from workers without the lock | 2 to 3%, and each read would then queue for the lock again |
| Hashing a range's block without the lock | The sum is in the frame's head, which is made under the lock. The main job reads no ranges. It is still the likely reason why [a range is slower](every-call.md) than a whole object |
| Remembering the last owner and share that were looked up | It would save 5% of the instructions, but those hit the cache. In `Store::find`, 70% of the samples are on the load of the slot |
| One thread that only decides, and moves no payload | It would keep the Core in one cache, for two wakeups a block. It is the next design to try |

## A build that is guided by a profile
Since the profile is flat, we tried GCC's `-fprofile-use`, trained on a small `cohort` with another seed and on batches of gets. Three pairs were run. The host withheld CPU time in two, in which the guided build was slower, so this is one pair.

| | Plain | Guided |
|---|--:|--:|
| `cohort`, s | 4.50 | 4.06 |
| Its CPU s for a GB | 35.8 | 32.6 |
| Remote `get_many` of 1 KB, thousands a second | 639 | 667 |
| `scatter` of 1 KB, thousands a second | 720 | 830 |

It is not used. A build would compile the node twice and run a cluster in between, and would no longer be reproducible. It may be worth a tenth for a release's wheel.

## Valkey
It reads 1,390,000 objects of 1 KB a second and writes 1,650,000, with three servers. `plasmid bench node --kinds 1KB`, in clear text, gave 639,000 to 705,000 and 719,000 to 798,000 in three runs. **The goal is missed.** Valkey was not run again.

All eight workers go through one node, which spends 1.4 to 1.7 µs on a get, and would have to spend 0.7. A third of that is the kernel's, and the rest is 7,700 instructions in which no function has a tenth.
Grants are 13% of the instructions, and receiving their pieces about as many. So **one grant for many objects** could gain at most a quarter, and was not built.
The rest keeps a checked, leased and reported copy of each object. A get that kept no copy would be a second kind of read, with other promises. Two Cores gave 1.5 to 1.8 times the rate in a trial with two nodes.

## Wrong guesses
- **That system calls and checksums were what held the lock.** In the main job they were under a tenth.
- **That fewer instructions would be less time.** See the lookups above.
- **That a scaled benchmark can be read on a busy machine.** `dense` took 18 s there.
