# What is left of a small object's cost is spread thin, and the producers' part sets the time

2027-01-10. **Stands.** It follows [thin exchanges](thin-exchanges.md) and [forwarding](forwarding.md). The goals for `crumbs` and `cohort` are [missed](#what-it-gained).

## The problem
With the defaults, a producer's node took 63 µs for an object of the lab's sizes, against a goal of 40. `crumbs` took 12.4 to 14.8 s, and `cohort` 4.6 to 5.3.

## The account
These are single runs at full size on 32 idle cores, after the changes below, sampled by `perf record -C`. Frames were counted by their first message.

| CPU seconds | `crumbs` | `cohort` | `crumbs`, clear text, one copy |
|---|--:|--:|--:|
| The nodes' own code | 131 | 46 | 72 |
| `malloc`, `memcpy` and the rest of libc | 31 | 11 | 16 |
| TCP: sends, the receiving that loopback does within them, and reads | 114 | 29 | 92 |
| Polls, switches, interrupts and faults | 28 | 6 | 21 |
| Records' cipher, and checksums | 32 | 8 | 2 |
| Handshakes: X25519 and SHA-256; `connect`, socket options and the like | 21; 19 | 1 | 2; 18 |
| Not classed | 17 | 3 | 13 |
| Workers | 25 | 23 | 21 |
| All | 418 | 126 | 255 |
| Of that, the producers' nodes | 84 | 22 | 46 |

| Thousands of frames, roughly by cause | `crumbs` | `cohort` | `crumbs`, clear |
|---|--:|--:|--:|
| Gathers: grants and their answers | 2,100 | 830 | 2,600 |
| Scatters and forwards: offers, answers, and the grants and pieces of batches without credit | 1,230 | 280 | 750 |
| Acks | 170 | 70 | 50 |
| Holders' reports and their answers | 320 | 60 | 55 |
| Pings, heartbeats and their answers | 170 | 15 | 60 |

`crumbs` also makes 182,000 connections, and 9.1 million TCP segments, of which about half are bare acknowledgements.

No function has 2% of a node's time. A node wakes for about five frames with cold caches and TLBs. On a busy machine, its first call of `clock_gettime` or `pthread_mutex_trylock` in a round took 3 µs.

**Gathers take whatever CPU time is left.** A task asks again as soon as it has its answer, so cheaper gathers only become more gathers. With `--gather once`, a scaled `crumbs` took 0.56 of the CPU time.
All nodes are runnable for over three quarters of the run, and the scheduler shares the cores evenly. So the job ends when the producers' nodes have had the time that they need, and only their cost matters. On real machines they are the bottleneck too.

## What changed
A producer's node ran 22,000 instructions of its own for an object, by callgrind, on 48 nodes with four objects for each home. It then ran 15,600.

| Change | By itself |
|---|---|
| A staged batch takes one hole, where best fit had strewn it over the last batch's holes | 2,200 instructions to 930 |
| `PushQueues` finds a queue by hash, once for each home. Its tick visits only failing destinations and queues of pushes | 1,040 to 710 for entering |
| `Describe` and `WriteTerm` wait for the offers that they precede | Frames that began with an offer, because those had gone ahead: 0.18 an object to 0.01 |
| A prompt `Stored` is a proof of life, now that no `Ack` may come | Not measured apart |
| Gathers spare every node that is scattering, and not only the one that scattered those objects | Frames of pieces from producers, in a scaled `crumbs`: 7,600 to 3,600 |
| A forwarded copy is not taken for a popular one, which had given each its entry in `Referrals` | 1.0% of a task's node in `cohort` to under 0.2% |
| Queues for each peer lie inline, and an idle link keeps no buffer | Not measured apart. Allocations: 6.0 an object to 4.6 |

## What it gained
These are three alternating runs on 32 cores, warm, in the order in which they ran, with every byte checked. The later commit also has other work on the store's table and on workers' calls.
During the first run of each, the cores waited over 120 s for their host's.

| | 7203773b | d1c4935d | Goal |
|---|--:|--:|--:|
| `crumbs`, s | 18.3, 13.7, 13.3 | 17.0, 11.9, 13.4 | 12 |
| `cohort`, s | 6.8, 5.4, 4.5 | 5.7, 4.7, 4.1 | 3.7 |
| `crumbs`, clear text and one copy, s | | 9.7, 7.3, 8.3 | 6.6 |
| `plasmid bench producer --nodes 48`, job of two, µs | | 29, 28, 33 | 40; the target allows 14 |
| Of that, under the lock | | 5.6, 5.2, 6.7 | 10 |

**The gain in seconds is within the runs' spread.** In another pair of single runs, against a8fe4c77, the producers' nodes went from 105 to 83 CPU seconds in `crumbs`, and from 32 to 23 in `cohort`.

The 63 µs were from a busy machine, so most of the fall to 29 is the machine's. At 7203773b that command gave 25, 20 and 18 µs, but its nodes were also given `--encrypt=false`, after `--encrypt`. We have no encrypted figure for that commit on idle cores.

## What gained nothing
Two variants ran either at the same time on the same cores, or on the odd and the even nodes of one cluster. Unless a row says otherwise, they are single runs of `crumbs` on 120 nodes.

| Option | Result |
|---|---|
| The sender stops at half a window, writes, and asks TCP at once, so that fewer pieces need an `Ack` (the commit "Try asking TCP at once before a scatter's pieces take acks") | 60% fewer such pieces, but more batches split over two frames. The producers' CPU time rose by 0 to 2% |
| Credit follows the least round trip of any sender (the same commit) | As many batches lacked credit. In a scaled `cohort`, under a fifth of the batches are refused their top-up under either rule |
| A turn at the sender finishes its batch, up to a frame | In `bench producer`, eight alternating rounds: 1% fewer segments, and 78 µs against 72 on a busy machine |
| A reader asks 2 slow holders at a time, or 1, and not 12 | 22% and 24% slower |
| No limit on that | 15% slower |
| A job's scatter does not watch members, since it passes over them anyway | 2% of the producers' time, and by the profile up to 6% on 600 nodes. Not kept: the watch also tells the steward of a timeout, so that a call waits for only one |

## Not built
- **One partner for all of a call's second copies.** A task of `crumbs` would take eight objects in an exchange, and not two. But that partner's link would carry a whole call, which in `wide` is a fifth more than the wire limit.
- **Producers are not partners for small batches.** By the counts that is 7% of their nodes' time.
- **Reports of cache for a share, and not for each object.** Reports are a fifth of a producer's frames. But a free must then go to every node that has read from the share, and `locations` would have to ask them.
- **Pauses between a worker's gathers.** They would help only where hundreds of nodes share cores, and delay every read on a busy machine.

## Wrong guesses
- **That acks were worth removing wherever they remained.** Again an ack was the cheapest frame.
- **That fewer holders at a time would make gathers fuller.** The cores stayed as busy, and each of the reader's wakeups did less.
- **That `PushQueues`' allocations were the producer's cost.** They were 3% of its instructions. The store's allocator had a tenth, and the steward has 30% of what is left.
