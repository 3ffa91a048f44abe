# `dense` is bound by its cores, and its tail was one node that fell behind

2027-01-10, built in 7d9e89de and c47dba70. **Stands.** It follows [the earlier work on `dense`](dense-with-spread-copies.md).
Cold, `dense` went from 1.40 to 1.34 times its [wire limit](README.md#terms), so **the goal of 1.3 is still missed.** Warm it takes 1.30, against a goal of 1.35.

All runs have the defaults, and 32 cores of an EPYC virtual machine unless they say otherwise. Each of the three races had its own machine. 4d288009 keeps the variants and the counters as a patch of da5cb26e, and the next commit removes it.
The races compared every argument, and four workers of each node compared its index. **The final code was not timed by itself.** It differs from the raced variant in having no counters, and in leaving an exchange's surcharge out of the link's rate.

## Where the time goes
The limit is 1.37 s, since the busiest task's link must take in 4.29 GB at 25 Gbit/s. Each column is one cold run with `--timeline`. The threads' rows come from counters in one node of each kind, between 0.2 and 1.2 s.

| | Before, race 1 | After, race 3 |
|---|--:|--:|
| **The job, s, and over the limit** | **1.98, 1.44** | **1.80, 1.31** |
| *Half, 90% and the last of the workers had finished, s* | | |
| Scattering, which is one call for each | 1.28, 1.52, 1.56 | 1.39, 1.58, 1.62 |
| Gathering | 1.59, 1.61, 1.61 | 1.65, 1.66, 1.67 |
| Holding the index | 1.75, 1.98, 1.98 | 1.77, 1.80, 1.80 |
| The four nodes that fetch the index had it at | 1.74, 1.74, 1.88, 1.98 | 1.75, 1.77, 1.78, 1.80 |
| **From the first of them to the last** | **0.24** | **0.05** |
| *Gbit/s into those four, of 25* | | |
| Until 0.05 s, until 0.1, and until 0.2 | 6, 13, 16 | 6, 12, 17 |
| From then until 1.4 s | 19 | 21 |
| Busy cores in that time, of 32 | 22 to 26 | 25 to 27 |
| The nodes' and the workers' CPU s | 40.1, 4.3 | 39.6, 4.3 |
| *A task's node, and the producers'* | | |
| Threads | 5.4, 4.1 | 5.3, 3.5 |
| Of those, moving bytes | 3.0, 2.2 | 3.2, 2.0 |
| Deciding, under the lock | 0.45, 0.44 | 0.47, 0.42 |
| Waiting for the lock | 1.15, 1.03 | 1.04, 0.73 |
| Waiting for a socket | 0.73, 0.31 | 0.45, 0.30 |
| The sender had no grant to serve, % of the time | 84, 5 | 78, 0 |
| Its window was full | 15, 95 | 22, 100 |
| It held a leading destination back, or was at the budget's ceiling | 0, 0 | 0, 0 |
| A piece's time until its ack, ms | 3.3, 5.9 | 3.3, 6.3 |

Nothing touches a disk. Single gathers were not timed. So the 0.61 s over the limit had three parts:

| Part | Before, s | After | The limit there |
|---|--:|--:|---|
| The start | 0.10 | 0.10 | Coordination. Windows, threads and stripes all grow from nothing. The producers' one thread spends its first 40 ms or so on its 32 workers' messages |
| The middle | 0.3 | 0.3 | The cores, and within a node the lock. No link stays full |
| The tail | 0.2 | 0.03 | Coordination. Cores were idle, and the last node's link was full |

**Why the last were last.** They had no more work, and no fault. A swarm's share was 512 KiB plus 1 or 2 ms of the best rate that *one lane* had kept up, and a piece takes about 3 ms.
So a node whose index got little of its link early on kept a small share, and that kept its best rate low. One such node received 13 to 18 Gbit/s while its neighbours had 22. We infer this from the rule and the timeline; the shares themselves were not recorded.

`--against tcp` took 1.73 s in clear text with one copy, where Plasmid took 2.01. That pair of runs had 15 s of steal time, so it shows no floor.

`perf` ran on five cores of a busy Xeon, at a quarter of the size and a fifth of the rate, with at most two threads in a node:

| The nodes' samples, % | `dense` | `wide` on 72 nodes |
|---|--:|--:|
| The cipher, with its prefetch | 30 | 13 |
| Our code and libc, in which no function has 1.5% | 25 | 45 |
| The virtual network and TCP's input | 18 | 19 |
| The kernel's two copies | 9 | 5 |
| Getting and zeroing the sockets' pages | 6 | 4 |
| Checksums | 4 | 2 |
| The rest of the kernel | 9 | 13 |

## The options
Race 1 has single cold runs. As it was, the job took 1.81, 1.98 and 2.01 s, and 40 to 41 CPU s. Only the CPU times differ by more than the noise.

| Each change alone | Seconds | The nodes' CPU s |
|---|--:|--:|
| Three threads, and four | 1.93, 1.79 | 33.0, 36.8 |
| Four threads as soon as a second is needed | 1.81 | 40.1 |
| The lock spins a tenth as long | 1.92 | 36.4 |
| Helpers poll every 500 µs at most | 2.28 | 40.1 |
| No destination is held back | 1.81 | 40.0 |
| Windows start at 3 MiB | 1.75 | 39.3 |
| All windows as large as the budget allows | 1.78, with the four nodes within 0.06 | 39.4 |
| Stripes from half the rate | 2.19 | 41.4 |
| Three times as much on offer | 1.86 | 39.9 |
| The cipher prefetches between steps of 1.5 KiB, to seal, and to open too | 1.87, 1.97 | 40.1, 41.0 |

By itself, that prefetch took sealing from 0.160 to 0.115 CPU s/GB on the Xeon, but only from 0.159 to 0.153 on the EPYC.

**Race 2 was lost to steal time:** its 27 alternated runs took 1.85 to 2.92 s. It still showed the cost of less spinning, which saved 3 CPU s and took 2.08, 2.40 and 2.43 s with almost no steal time.
Windows that grow before their sample ends, and fewer packets for `Have`s, showed nothing there.

Race 3 alternated its rows, with a new seed:

| | Cold, s | Median over the limit | The nodes' CPU s | Warm, s | Its CPU s |
|---|---|--:|--:|---|--:|
| As it was | 2.00, 2.07, 1.91, 1.92, 1.92 | 1.40 | 41.3 | 1.36, 1.30, 1.22 | 19.3 |
| Half of the waits for the lock count against threads | 1.97, 1.87, 2.17, 1.89, 1.94 | 1.42 | 40.3 | | |
| **That, and the link's rate is that of all lanes** | 1.88, 1.84, 1.79, 1.89, 1.80 | **1.34** | 39.6 | 1.25, 1.24, 1.26 | 18.1 |
| Those, and every window follows the link's best rate | 1.87, 1.84, 1.84, 1.78, 1.93 | 1.34 | 39.5 | 1.32, 1.27, 1.27 | 17.0 |

The first two cold runs of the first row had 2 and 3 s of steal time, and all others 1 s at most.

## The decision
- A link's best rate is measured over all the lanes of a direction. That gains about 0.1 s. The last node now ends 0.03 to 0.10 s after the median worker, against 0.08 to 0.43.
- Half of the time spent waiting for the lock counts against the work that calls for threads. That saves 1 CPU s of 41, and **no time.** Counting all of it left the producers' node with three threads, which we judged too few for a warm run.
- A socket call reads the clock twice around its work instead of four times, unless the lock is taken. Those reads were 1 to 3% of the samples. The gain was not measured.

What it costs: a swarm on a fast link that it shares with other traffic now has as much in flight as one that is alone. Small reads beside it were not timed again, and neither were `rack`, `wide` and `swarm`. At 100 Mbit/s a share is still twelve blocks.

## A slow home: built, and not kept
On [100 machines](time-at-full-size.md#what-is-left-to-gain), the counters show whole seconds in which only the slowest machine was busy, sending 80 to 370 Mbit/s and receiving as little as 6. We take that for its second copies, for which every scatter waited.
We tried two rules on 36 nodes at 100 Mbit/s, warm, with 400 arguments a task and 700 in a call, on five cores of the Xeon:

| Seconds; the limit for healthy links is about 8.4 | One uplink at 8 Mbit/s | One link at 25, both ways | Calm |
|---|--:|--:|--:|
| As it is | 17.3, 16.4 | 11.5 | 9.2 |
| A reader remembers for a minute which holders were four times slower than usual | 16.7, 16.0 | 11.3 | |
| A home whose copies have waited 0.5 s for two partners lets the producer keep the next | 15.4, 15.0 | | |
| Both | 13.5, 14.0 | 11.1 | 9.2 |

The second rule also fired in calm runs, since a home cannot tell a slow link from a full one: the producers' part of the second copies rose from 0.5 to 0.9 of an even share to 1.0 to 1.35.
Such copies make [more pairs of nodes that lose data together](forwarding.md#the-options), which a fifth of the time in so extreme a case does not pay for. The producer would have to decide, as only it can compare homes, and that takes a new message. The first rule alone is within the noise.
A link that is slow both ways gains nothing, since it is full with what its own node must receive.

## What stands in the way
**The cores.** The job costs 44 CPU s with its workers. No variant kept more than 27 cores busy, and 44 s on 27 cores are 1.63 s, or 1.19 times the limit before any start or tail. So 1.3 needs a quicker start, and 1.2 needs less work.
- **Moving a byte** costs a task's node 0.8 CPU s/GB. By the profile, about half of that is the kernel and the benchmark's own network, and most of the rest is the cipher, which is within a fifth of its speed in cache on the EPYC.
- **The lock** is held 45% of the time, and that keeps one thread of five waiting. Three threads save 7 CPU s, but are then never idle and take 1.93 s. Only a `Core` in shards, or shorter holds, would give both.
- **The start** loses 0.10 s cold and 0.15 s warm. Windows that start large may win half of that, but would flood a slow link, and a node does not know its link's rate before it has used it.

An encrypted pair moved 106 to 133 Gbit/s at 0.57 to 0.69 CPU s/GB in race 1, whatever the variant. Its floor was not run on that machine, and Ray was not run again, so those two goals stand as missed.

## Wrong guesses
- **That holding back leading destinations slowed the scatters.** The counters put it at 0% of the time, and the job was no quicker without it.
- **That the cipher waits for memory.** On the EPYC it seals from cold memory in 0.143 CPU s/GB, and in cache in 0.132.
- **That counting the waits for the lock would bring a task's node to four threads.** It stayed at five, probably because a thread starts after two busy reviews of 5 ms, and ends only after 50 ms without one.
