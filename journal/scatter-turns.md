# Scatters to a busy node take turns, shortest first

2027-01-10. **Stands.**

## The problem
In `dense`, 32 workers of one node each scatter 94 MB in one call, and tasks can gather only when a call has returned. Warm, the producers' link is the [wire limit](README.md#terms): 0.96 s.
A timeline of each link showed two losses, even without a job:

- **All 32 calls shared the link evenly, so all ended at the very end,** between 0.83 and 1.04 s. Only then did the gathers start, and they took 0.3 s more.
- **The link carried almost nothing for the first 0.15 s.** Each call staged batches of 1, 2, 4, 4... MB at once, and the node's first thread did nothing but seal 20,000 objects.

## The options
| Option | Verdict |
|---|---|
| The node holds back a call's `Allocate` while shorter calls have enough under way | Not built. An `Allocate` names no destination, so a call to a slow node would hold up one to an idle node |
| Each batch gets a deadline from what is left of its call | Not built. A call's later batches would pass its first, which it also has to wait for |
| The oldest call first | Not built. A small call would wait for the whole of a huge one |
| **Each destination serves calls by a deadline: the call's start, plus its size at 16 MB/s** | Built |

These are single runs of `dense` warm, encrypted, on 32 idle cores of a Zen 3. Runs of one variant differ by about 0.08 s. Each group of rows had a machine of its own.

| Objects | Variant | Seconds | When the first, the median and the last call ended |
|---|---|--:|---|
| Their workers' | As it was, with TLS | 1.33, 1.42 | 0.83, 0.98, 1.04 |
| Their workers' | **Turns,** with Noise | 1.14 | 0.30, 0.71, 1.11 |
| A job's, with two copies | No turns, and one queue for all the workers | 1.36 | 0.99, 1.17, 1.32 |
| | The same, with first batches that stay small | 1.52 | 1.13, 1.23, 1.32 |
| A job's, with two copies | No turns, and a queue for each call | 1.50 | 1.17, 1.21, 1.25 |
| | Turns beyond 32 MiB on offer to one node | 1.51 | 0.75, 1.18, 1.46 |
| | Beyond 21 MiB | 1.47, 1.41 | 0.67, 1.06, 1.42 |
| | Beyond 21 MiB, with first batches that double as before | 1.43 | 0.66, 1.24, 1.39 |
| | **Beyond 13 MiB** | 1.37 | 0.50, 0.92, 1.33 |

So turns shorten the median call by a quarter. In a job they gained little on the whole wait at first, because the gathers then competed with the scatters for the producers' link:
the objects whose home is the producers' node left it twice, as a second copy and to their task. That link carried 3.45 GB instead of 3.

## The decision
- Once other scatters have a fifth of `--inflight` on offer to a destination, or more if there are few destinations, a scatter's further offers wait. They go earliest deadline first.
- Nothing waits unless that destination has stored something within 100 ms, and nothing waits for over a tenth of `--timeout`. A call whose shares are all under 1 MiB takes no turns.
- A call to several nodes keeps its batches at 1 MiB until one has been stored.
- A gather of scattered objects asks the node that scattered them for none that has another healthy holder.

What it costs: while shorter calls keep a destination busy, a huge one gets only one window of offers a second there. Pushes and repairs take no turns, so their promises are as they were.

## Wrong guesses
- **That each scatter had a queue of its own,** as the code said. A queue was named by the objects' owner and the call's tag. A job's workers on one node share an owner, and count their tags alike, so all 32 shared one queue and turns did nothing.
- **That a pause of 20 ms shows stuck offers.** On a busy machine such pauses are common, and each let all the waiting calls go at once.
- **That small first batches would win back the start.** The link now starts sooner and rises more slowly. It still loses about 0.2 s in a job, while [the sender's window grows](dense-with-the-defaults.md).
