# A small call is one round trip to the node, and the caller reads its own reply

2027-01-04, revisited twice on 2027-01-05. **Stands.** Two faster designs in shared memory were built, and then [removed](removals.md). One of them, [the hatch](#the-hatch-comes-back), came back on 2027-01-08.

## The problem
A put of 1 KB was two round trips, and the library's thread handed each reply to the caller: six wakeups. It took 45 µs on an idle machine, and 290 to 360 µs on a busy one.
There, a bare exchange over a Unix socket took 71 to 81 µs if both ends slept, and 21 if one did. A send to a process that was awake took 1.4 µs, and a `pwrite` of 1 KB 0.7. So the cost is wakeups.

The first goals were 11.5 µs for a put, 17 for a local get and 190 for a remote one, and 38 and 63 ms for a `put_many` and a remote `get_many` of 20,000.

## The options
The figures are from `plasmid bench calls`, on 14 cores of a virtual machine whose other 18 were busy. [The runs](runs/small-calls.md) have more.

### Who reads the reply
| µs, or calls a second in the last row | The library's thread (25f37e7) | The caller, and both ends spin (2d2b900) |
|---|---|---|
| local get | 131 | 9.5 |
| remote get | 240 | 39 |
| local get after a pause of 2 ms, when little spins | 248 | 130 |
| releasing 20,000 views | 63,000 | 11,000 |
| gets by 16 Python threads | 8,800 | 94,000 |

### A put
An *allotment* was a range of the store that a worker filled and sealed by itself, through a ledger in shared memory.

| | Two round trips (3b901c8) | One, with the bytes in it (2d2b900) | An allotment, and a message for each put (31192cd) | An allotment alone |
|---|---|---|---|---|
| A put, µs | 15.4 | 12.2 | 4.0 | 1.6 to 3.6 |
| A put after a pause, µs | 116 | 183 | 42 | 14 to 32 |
| Puts a second by 64 workers | 25,000 | 48,000 | 562,000 | 264,000 to 645,000 |

The first column is one run of an earlier form of the benchmark. The third is the best that a one-way message could do; in the same minute the fourth gave 1.6 µs, 21 µs and 645,000.
We chose allotments, and later gave them a writable mapping (d4cf8cd), because 64 workers queued for the kernel's lock on the store's file.

A review then weighed what they cost. These figures are from a busy 32-core Xeon:

| Design | A put | Times Ray's speed (goal: 20) | Verdict |
|---|---|---|---|
| Allotments | 1.8 µs | about 200 | 450 lines, and puts succeed for 50 ms on a frozen node, an exception to promise 3c |
| Two round trips (not committed) | 13 and 20 µs | 21 in the better run | Too near the goal |
| **One `Put` message that carries up to 16 KiB** (41f7ff7) | 8.0 µs | 47 | 60 lines |

### A get
| Option | Verdict |
|---|---|
| An index that workers read, with no message | Not built. It needs upkeep for every small object, a fence before any memory is reused or moved, and each owner's lease in shared memory |
| The library keeps the pins of ended views | Not built. It helps only a second get of one object, and would hide a free |
| A shared-memory ring for all messages | Not built. Descriptors, backpressure and a worker's exit would each need a second path |
| A *hatch*: a mailbox of 2 KiB in shared memory, used only while its reader spins | Built in 6b074dc, removed in 99e992b. A local get took 4.1 to 6.0 µs, against 9.4 to 14.6 |
| **One round trip over the socket** | 6.8 µs at 41f7ff7 |

## The decision
- The first caller to wait takes the socket from the library's thread, and reads for everyone. Ending a view sets a timer of a millisecond instead of waking that thread.
- A small call keeps the GIL for its first 30 µs, since handing it over is a wakeup too.
- Both ends spin before they sleep, but only after eight short waits in a row. A get of a local object spins for up to 1.5 ms, and other calls for 250 µs.
- The node copies a `Put`'s bytes into the store at once, or declines. It never queues one, so waiting for room, and the errors that explain a full store, have one home.

At 41f7ff7, `plasmid bench calls --runs 3 --threads --workers --against ray` gave:

| | Plasmid | Ray 2.61.0 | Times faster | Goal |
|---|---|---|---|---|
| `put` | 8.0 µs | 371 µs | 47 | 20 |
| local `get` | 6.8 µs | 91 µs | 13 | 4 |
| remote `get` | 37 µs | 2.4 ms | 65 | 20 |
| `put_many` of 20,000 | 15 ms | 6.1 s | 395 | 100 |
| remote `get_many` of 20,000 | 40 ms | 9.3 s | 230 | 100 |

The costs: a tight loop of single puts is about five times slower than with allotments, and `put_many` is the remedy. A call after a pause still pays 90 to 170 µs to wake the node.
Over the socket, one node answers 100,000 to 270,000 single gets a second, however many workers ask, and a crowd of spinning workers keeps its cores busy.

## The hatch comes back
The target now has a worker on every core, and its goal is three times as many single gets through one node. A bare Unix socket answers 372,000 requests a second, which leaves nothing for the work.
So the hatch was restored in 0570832b, in a page of its own. A worker that cannot map the page uses the socket alone. Unlike an allotment it weakens no promise, since the node still answers every call.

| 8 workers, objects of 1 KB, on ten cores | e183981d | 0570832b |
|---|--:|--:|
| Local gets a second | 106,000 | 338,000 |
| The node's CPU for each, µs | 9.3 | 2.6 |
| Puts a second | 209,000 | 682,000 |
| Remote gets a second | 40,000 | 36,000 |

These are medians of three, and were not interleaved. [Interleaved runs](runs-of-objects.md#against-version-11) of local gets agree. A remote get is bound by its three packets, and gains nothing.
A lone get still sends a `Verify` and its `Cancel`. They cost no system call, so one message in their place was not built.

## Wrong guesses
- **That spinning from a connection's first call is harmless.** With a retry at every sixteenth call, the workers of `wide` with eight jobs used 36 CPU seconds instead of 24.
- **That 250 µs is long enough for every spin.** 64 workers made 36,000 to 55,000 gets a second where 4 made 200,000, and the node spent 65% of its time waking them. At 1.5 ms they made 164,000.
- **That one round trip would meet the first goal.** It is quick only while the node spins. It became the design once the goal was relaxed.
- **That two round trips would meet the relaxed goal easily.** Ray's put had been measured at 600 µs, but takes 270 to 430 on this machine.
