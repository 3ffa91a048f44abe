# Small objects travel in runs, and get a fetch only when they meet trouble

2027-01-08, built in 1b35ae5a and f2c1af9c. **Stands.** [Most of the goals](#against-version-11) for small objects are missed.

## The problem
A remote get of 1 KB cost the reader's node 2.7 µs, of which the kernel's copy and the checksum are about 0.4. The profile was flat, and nearly every sample was a cache miss.
Each object had a `Read` and a `Fetch` of some hundreds of bytes each, a place in a hash table, and its own watch on its holder and its owner. All of that serves recovery, which a healthy object never needs.

## The options
| Option | Verdict |
|---|---|
| A slimmer `Fetch` and `Read` for every object | Not built. It keeps the table, the watches, and most of the bytes |
| One grant, piece and extent for many objects | Not built. It needs contiguous room, and a second answer for every object that is missing, spilled or popular. Grants are now under a tenth of the reader's time |
| **One `Run` for each holder, and a `Parcel` for each object, in an array of the caller's** | Built. The wire is unchanged |

## The decision
A run recovers from nothing. At a denial, a bad checksum, a stall, a reset, a referral, a second reader or the first poll, the `Fetcher` splits the object off. The new fetch takes over the parcel's grant or its place in a swarm.
So there is still one implementation of recovery, and no byte travels twice. No test had to change. A run enters a hash table only when somebody looks for one of its objects.

An object that is here under a fresh lease gets no `Read` either. Streams, and gathers that had to wait for room, still make a fetch for each object.

## What each change gained
The figures are a node's CPU time for each object of 1 KB, in µs, with 8 workers. The first two rows are one run of each commit on three cores.
The others are three interleaved runs on 32 cores with `--threads 1`, each with one change reverted. That machine's speed drifted by a quarter between rounds.

| Change | Measured at | Without | With | Verdict |
|---|---|---|---|---|
| Runs in gathers (1b35ae5a) | the reader of a remote `get_many` | 3.32 | 1.57 | Half |
| No `Read` for an object that is here (1b35ae5a) | a local `get_many` | 0.55 | 0.34 | 39% less |
| Runs in pushes and scatters (f2c1af9c) | a scatter's destinations | 1.97, 1.74, 1.55 | 1.49, 1.39, 1.26 | 20% less |
| A list from a lone source is taken in order, and prefetched (c29a8921) | the reader | 2.08, 1.60, 1.45 | 1.68, 1.39, 1.32 | 13% less |
| The allocator's last hole stays out of its trees (9fd9feab) | the reader | 2.02, 1.54, 1.34 | 1.68, 1.39, 1.32 | 10% less, near the noise |
| Sent pieces come from a pool (234e9bbe) | the holders | 1.20, 1.05, 0.92 | 1.00, 0.84, 0.91 | 13% less, near the noise |
| Releases and reports look 64 objects ahead (77c31ee8) | the reader | 1.46, 1.43, 1.29 | 1.68, 1.39, 1.32 | Nothing here. Kept since a local `get_many` was 9% faster in two pairs of runs |
| The sender looks 64 grants ahead (not committed) | the holders | 1.00, 0.84, 0.91 | 0.87, 0.97, 0.85 | Nothing |

## Against version 1.1
Three interleaved runs on an idle 32-core EPYC. Rates are thousands a second through one node with 8 workers. Other changes lie between the two commits,
and the gains for 1 to 200 KB are probably those of [stripes](connections.md) and [threads](io-threads.md).

| | e183981d | 64547f29 | Ratio of medians | Goal |
|---|---|---|--:|--:|
| Remote `get_many` of 1 KB | 363, 346, 389 | 618, 611, 546 | 1.68 | 5 |
| The same of 1 to 200 KB | 123, 110, 108 | 210, 198, 180 | 1.80 | 2 |
| `scatter` of 1 to 200 KB | 90, 83, 80 | 124, 118, 105 | 1.43 | 3 |
| Single local gets, by [the hatch](small-calls.md#the-hatch-comes-back) | 128, 92, 96 | 338, 322, 324 | 3.36 | 3 |
| `cohort`, seconds | 3.96, 3.73, 3.60 | 3.80, 3.32, 3.58 | 0.96 | 0.6 |
| `crumbs`, seconds, against bare TCP | bare: 2.92, 2.85, 2.85 | 10.5, 10.0, 9.8 | 3.5 | 1.7 |

An earlier series, just before 77c31ee8, gave 1.73, 1.73, 1.49 and 2.65 for the first four rows. So single gets are at their goal only within the noise. `cohort` then took 3.91, 3.16 and 3.12 s.
A remote get of 1 KB costs its node about 2.0 µs here, and 1.4 with `--threads 1`. So helper threads probably still start for such objects, to no gain.

Other calls had one run each, on a busy machine. With half a million objects of 200 bytes, a gather took 1.45 s against 2.55, a stream 1.82 against 2.48, and a push 0.94 against 1.58.
A free of 2 million took 0.72 s against 1.11, and held up another worker's gets for 30 ms at most, as before. All-to-all reads of 30 KB among 24 nodes at 1 Gbit/s took 1.34 times their limit, against 1.39.

## What bounded them then
These shares are from `perf`, on ten cores of a busy machine.

- **A remote get of 1 KB** costs the reader's node about 1.4 µs on one thread. The kernel has 24% of that, the store's hash table 17%, the table of views 12%, the shared swarm about 8%, grants 7% and the checksum 3%. The rest is flat.
  A local get, which is only the pin and the view, costs 0.3 µs. With 0.4 µs for the copy and the checksum, one thread could do 1.4 million a second if the rest were free, and the goal is 1.8 million.
  So the goal needs one table entry and one view for a whole run, which changes what the store calls an object.
- **Gathers and scatters of 1 to 200 KB** are bound by the kernel's TCP. In a scatter, `tcp_sendmsg` has two fifths of the nodes' time. The sender's threads spend 14% of theirs waiting for the `CoreLock`,
  and the workers a third of theirs waiting for the kernel's lock on the store's file.
- **`cohort` and `crumbs`** are bound by the CPU of one machine. Tasks gather whatever refs have come, so an exchange carries only a few objects, with every structure cold. Before runs, the nodes of `cohort`
  spent 41 µs on each object, 38% of it in the kernel. [Cheaper gathers become more gathers](small-objects.md#wrong-guesses).

## A second pass: the table, the batches and the helpers
These figures are from ten cores of a busy machine, where runs of one binary differ by up to a third. Each rate is the median of five, in thousands a second.
`cohort` has 42 nodes here. `crumbs` has 240, with 1,600 arguments a task and a call. [Performance](../docs/performance.md) has the full sizes.

| Change | Figure | Without | With |
|---|---|---|---|
| A slot of the store's table is one word, and consecutive numbers lie side by side (46e35b20) | remote `get_many` of 1 KB | 680, 605, 648 | 816, 882, 916 |
| | `cohort`, s | 2.50, 2.52, 2.78 | 2.53, 2.83, 2.32 |
| A helper thread reads 1 MiB in a round, not 200 KiB (2f5cb9ef) | remote `get_many` of 1 to 200 KB | 206, 179, 227 | 254, 224, 229 |
| A trial of that alone, for all threads | the same | 224 | 259 |
| A trial of batches of 4 MiB | `scatter` of 1 to 200 KB | 131 | 172 |

The first three rows are interleaved runs with both changes together, each listed under its likely cause. The batches that were kept (da07dfbd) double from 1 MiB, up to 4 MiB or a 128th of the store.
A later series, on a busier machine, compared each commit with its parent. The table gave 592 and 618 against 633 and 484. The batches gave 131, 137 and 163 against 92, 97 and 104.
The longer rounds gave 147 and 171 against 161 and 167, so they have shown no gain by themselves, and the third row's may be the table's.
What longer rounds cost a lone read, and larger batches a capped link, was not measured either. The table also brought an object's private memory down to 122 bytes.

None of these was kept. They had one run each, unless more are given.

| Trial | Result |
|---|---|
| A sender's window of at least 4 MiB | `crumbs` 3.32 s against 3.57, `cohort` 2.09 against 2.35. It would queue 300 ms on a link of 100 Mbit/s |
| With that, 2,048 first offers; or no reports; or fewer exchanges at once | `cohort` 2.37; `crumbs` 3.23; `crumbs` 3.60 |
| With that, a lone `Ack` is sent with `MSG_MORE` | `crumbs` 4.39 against 3.78 |
| `TCP_QUICKACK` off on new connections | 3% fewer segments, and `crumbs` 3.73 against 3.57 |
| The heap on huge pages | A quarter of the nodes' page faults in `cohort`, and 2.61 s against 2.43 to 2.81 |
| Link-time optimization | `crumbs` 3.67, 4.12 against 3.69, 3.69; `cohort` 2.42, 2.28 against 2.43, 2.57 |
| More prefetching (8f701070, removed in 94ecd6b8) | 1.35, 1.54, 1.34 µs for a remote get, against 1.54, 0.88, 1.35, on three busy cores |

### The profiles of the goals that are missed
These are shares of the busy time of all ten cores, from `perf` while the clock ran. They are from before the changes above, with `cohort` on 60 nodes, and `crumbs` on 300 with 2,000 arguments a task.

| | Nodes' own code and libraries | Nodes' socket calls and `epoll_wait` | Nodes' `connect`, `accept` and socket options | Page faults | Workers' own code |
|---|--:|--:|--:|--:|--:|
| `crumbs` | 38% | 40% | 5% | 2% | 5% |
| `cohort` | 36% | 23% | under 1% | 20% | 13% |

- **`crumbs` is bound by its count of exchanges.** On 240 nodes, 637,000 pieces went in 260,000 exchanges of about three frames, and each data segment cost the nodes 34 µs in all. Probes, heartbeats and reports were 2% of the frames. No function of ours has 1% of the time.
  On 300 nodes, `--gather once` sent 41% fewer data segments and was only 10% faster. The goal needs half of the time to go, so fewer packets alone would not meet it.
- **`cohort` is bound by cache misses for each object.** With the new table, the largest function is `Store::find`, at 3.4%. Page faults were 6% in that later profile. The workers take a quarter of the time, and the goal leaves the nodes half of theirs.
- **A remote get of 1 KB is bound by the reader's one `Core`.** With the new table, the views take 12% of that node's time, `Store::find` 6%, the sockets 20% and the checksum 3%, and the rest is flat. The goal allows 0.55 µs an object, and the copy and the checksum take 0.4.
- **A scatter of 1 to 200 KB is bound by hand-offs.** Before the larger batches, the cores were idle for 36% of the time. Of the rest, the sender's TCP had 18%, the workers' spinning on the lock of the store's file 12%, and their two copies 10%.

## A third pass: the larger window at full size
**A sender's window of at least 4 MiB gains nothing that we can show,** so it was not kept (8742474f, removed in b9cb8494). These are alternating runs of
`bench/measure.py current --cases cohort crumbs` on an idle 32-core EPYC. The first run without it had 24 s of CPU steal time, and the others under 2 s.

| Seconds | ac720bc9 | With the window |
|---|---|---|
| `cohort` | 3.69, 2.93, 3.09 | 3.12, 3.05, 3.10 |
| `crumbs` | 11.5, 9.49, 9.73 | 9.61, 9.30, 9.40 |

The 3% on `crumbs` is about the spread of its runs. The window's cost to slow links and to fair pushes was not measured.

Two more trials changed only the environment of all the benchmark's processes, at ac720bc9. The machine became faster with each round, so compare within a round.

| Seconds | As it is | Under `chrt -b 0` | glibc caches 1,024 blocks of a size, trims at 64 MiB and maps from 16 MiB |
|---|---|---|---|
| `cohort` | 3.34, 3.26, 2.80 | 3.18, 2.86, 2.41 | 3.23, 3.10, 2.75 |
| `crumbs` | 10.6, 9.82, 8.54 | 9.81, 9.45, 8.46 | 10.0, 9.87, 9.06 |

Batch scheduling, in which a wakeup preempts nobody, gained 5 to 14% on `cohort`. It was not built: it was not tried on the nodes alone, and its cost to a lone read on a busy machine was not measured.

### What bounds each goal at ac720bc9
These are shares of the CPU time of the benchmark's processes, from `perf` while the clock ran. Each is one profile, on three cores of a busy Xeon, so they show costs and not waits for locks or idle cores.
`cohort` has 24 nodes here, and `crumbs` 120, with 800 arguments a task and a call. Single gets have two workers.

| | Nodes' own code and libraries | Nodes' socket calls and `epoll_wait` | Checksums | Workers, with their system calls | Largest function of ours |
|---|--:|--:|--:|--:|---|
| `cohort` | 46% | 21% | 3% | 26% | `Store::find`, 2.9% |
| `crumbs` | 43% | 36% | 2% | 11% | `Store::find`, 0.8% |
| Remote `get_many` of 1 KB | 51% | 21% | 2% | 22% | `Store::find`, 3.5% |
| The same of 1 to 200 KB | 24% | 61% | 8% | 5% | `Link::read`, 1.8% |
| `scatter` of 1 to 200 KB | 16% | 39% | 9% | 34% | `Link::read`, 0.9% |
| Single local gets | 27% | 1% | 3% | 62% | `Getter::check`, 1.9% |

- **`crumbs` fills all 32 cores,** with 154 µs of CPU time for each object at full size. Bare TCP takes 44, and the goal allows 75. If these shares hold at full size, the job would still take 88 with nodes whose own code cost nothing.
- **`cohort` fills them too,** with about 36 µs for each object, where the goal allows 24. The kernel's copies and the checksums are a tenth of it. The goal needs about three quarters of the nodes' own time to go.
- **A remote get of 1 KB is bound by the nodes' work for each object.** The kernel's two copies have 14% of the time.
- **A gather of 1 to 200 KB is bound by the kernel's TCP.** The copy out of the socket alone has 25%.
- **A scatter is bound by its three copies:** two in the worker, with 10% and 11%, and the one out of the socket, with 17%. Spinning on the lock of the store's file has 6%, even on three cores.
- **A single local get spends most of its CPU time in the worker,** partly on waiting: `sched_yield`, `poll` and `getrusage` have 16%.

## A fourth pass: lone gets, mapped batches and the rounds of a scatter
Two changes were kept. Neither was run against e183981d, so no goal is shown to be met.

Each series is three rounds on a 32-core EPYC (family 25), of one build whose variants were chosen by environment variables and run in turn. Rates are thousands a second with 8 workers,
each the median of three runs, or of five for local gets in the first series. The cores waited for their host's for 12, 13 and 97 s in its rounds.

| Change | Figure | Without | With | Verdict |
|---|---|---|---|---|
| A get of one resident object needs no `Gather` (c73922ad) | single local gets | 275, 316, 246 | 302, 320, 400 | Kept. Faster in each round, but single runs overlap widely |
| A batch of 512 KiB or more is written through a mapping of its own pages (e50b118c) | `scatter` of 1 to 200 KB | 114, 106, 129 | 121, 126, 140 | Kept: 6 to 19%. Not timed on a store without huge pages, or for other puts |
| `sendfile` from 16 KiB, not 48 | remote `get_many` of 1 to 200 KB | 177, 184, 194 | 183, 164, 208 | Nothing |
| No `sendfile` | the same | the same | 163, 156, 157 | Worse |
| `TCP_CORK` around a frame that needs several calls | the same | the same | 174, 176, 163 | Worse |
| `SCHED_BATCH` on the nodes alone | `cohort`, s | 3.87, 3.67, 3.74 | 3.54, 3.51, 3.57 | 4 to 9%. Not kept: its cost to a lone read was not measured |
| An exchange with a slow peer takes 256 KiB of the window, not 64 | the same | the same | 3.36, 3.31, 3.64 | 3 to 13%. Not kept: its cost on far links was not measured |
| 4,096 first offers, and a sender's window of 4 MiB | the same | the same | 3.05, 3.00, 4.47 | About a fifth in two rounds. Not kept: both limits guard against incast and slow links |
| For comparison, `--gather once` | the same | the same | 2.97, 3.08, 4.23 | |

In the second series the cores waited for 1,150, 375 and 9 s, so **only its third round says anything**. Nothing of it was kept. The inherited window is 4798eb2a and the change of `epoll_ctl` is fb7ef5af. The other trials are not in this history.

| Trial | Figure | Without | With |
|---|---|---|---|
| A new queue starts with the window that its destination last gave another, up to 64 offers | `cohort`, s | 13.1, 5.90, 3.42 | 13.0, 8.61, 2.96 |
| With that, a sender's window of 4 MiB | the same | 13.0, 8.61, 2.96 | 6.84, 6.74, 2.62 |
| With it instead, `SCHED_BATCH` and exchanges of 256 KiB | the same | the same | 8.81, 2.88, 2.84 |
| With it instead, every heap on huge pages | the same | the same | 7.45, 2.65, 3.26 |
| No `epoll_ctl` for a call while replies come through the hatch | single local gets | 80, 294, 385 | 167, 276, 372 |
| With that, no `Verify` and no `ForkAlarm`. This drops two checks, and shows only what they cost | the same | 167, 276, 372 | 203, 439, 465 |
| `--threads 6` | `scatter` of 1 to 200 KB | 52, 87, 152 | 95, 110, 151 |
| A sender's window of 32 MiB, with `--inflight 256MiB` | the same | the same | 110, 129, 159 |
| `--threads 6` | remote `get_many` of 1 to 200 KB | 147, 119, 203 | 137, 145, 196 |
| `sendfile` from 16 KiB | the same | the same | 160, 159, 198 |

### What bounds them
The shares are of the CPU time of the benchmark's processes while the clock ran. Each is one `perf` profile on three cores of a very busy machine, before the two changes.

- **`cohort` waits for its scatters.** At full size the last ended 30 to 70 ms before the job did, and the gathers fill whatever time that leaves. Eight workers of a node begin with eight offers each for a home,
  so a call with forty objects for it takes two rounds of offers, grants and pieces. The first trial of the second series removes one round, and is the next thing to confirm.
  On 24 nodes, the nodes' own code had 36%, their socket calls and `epoll_wait` 24%, and the workers 28%. Even with `--gather once`, the job took 90 CPU seconds at full size.
- **`crumbs` is bound by the cost of a cold exchange.** On 180 nodes with 1,200 arguments a task, `sendmsg` had 24%, `recvmsg` 7%, `epoll_wait` 6% and the nodes' own code 30%. No function of ours had 1%.
- **`swarm` is bound by the kernel's packets.** On 150 nodes, the nodes' own code had 21%, and soft interrupts 39%. Bare acknowledgements from `recvmsg` had 5%, and the netfilter hooks of the benchmark's bridge about 2.5%.
- **A gather of 1 to 200 KB is bound by TCP.** The holders' `sendfile` had 21% and their `sendmsg` 12%, and the reader's `recvmsg` 21%. More threads gained nothing.
- **A single local get** spent 8% in `getrusage`, which it calls four times. With a second page the alarm could use half as many calls, and a get that the node may decline, as it may a `Put`, would need no `Verify`. Neither was built.

## Wrong guesses
- **That the lock on the store's file was most of what held a scatter back.** Without it and one copy, the scatter gained about a tenth.
- **That the larger window was worth 7 to 11%.** Those were single runs of smaller jobs on a busy machine.
- **That a faster scatter leaves fewer gathers.** With the larger window, a task of `crumbs` made 29 gathers instead of 13.
- **That neighbouring numbers should share a group of their hash table** (c236eea1, removed in 04663d17). In a loop over cold tables, a lookup took 47 ns against 26, and an insertion 70 against 43.
- **That the stalls on fresh memory were page faults.** With glibc told never to trim, 1 KB gathers ran at 701,000 a second against 698,000, and at 686,000 with the heap on huge pages.
- **That a scatter would be quicker without `sendfile`,** in fewer system calls. It made 140,000 and 135,000 objects a second, against 139,000 and 162,000.
- **That the benchmark used direct grants.** Its lists have 1.3 MB from each holder, so they are [shared swarms](shared-swarms.md) with one reader. Parcels therefore had to be members of swarms.
