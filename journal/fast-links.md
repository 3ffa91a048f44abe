# On fast links, a swarm's shares follow the link's best rate, and threads follow their work

2027-01-08, built in 0650864b, eba07a76 and a6308853. **Stands.** `dense` meets its goals without encryption. Most others are missed, chiefly for want of cores on the benchmark's one machine. [Their number and a swarm's slack have since changed](dense-with-the-defaults.md).

## The problem
With [stripes](connections.md), `dense` still took 1.45 to 1.65 times its [wire limit](README.md#terms) cold, and `rack` warm had gone from 1.41 to 1.52.
Profiles were flat. What showed the causes was a timeline: each link's bytes and each node's CPU time, sampled every 10 ms.

| What the timeline showed | Cause |
|---|---|
| Four nodes had the index at 1.4 s, and the fifth at up to 2.4 s | A member's share of its sources' queues was 3 ms of *its own* rate. We infer that a slow member so got a smaller share, and became slower still |
| Scatters ran at 35 to 40% of their link beside the index | A sender's window lasted 3 ms, and its pieces queued as long behind the swarm's |
| In `rack` warm, producers sent almost nothing for 0.35 s | Fifteen nodes each hashed the resident index on twelve threads, and took all 32 cores |
| About 80 ms into a scatter, the node stood still for 15 ms | Probably Linux doubling the table of descriptors, for which a process with threads waits an RCU grace period. The stall went once the table was enlarged at the start |
| `rack` took 81 CPU s, and 52 on one thread a node | Every node started six threads, and opened stripes that it did not need |

## The options
The variants were constants behind environment variables, which 237b11ff keeps as a patch. Figures are times over the wire limit on 32 idle cores of an EPYC virtual machine.
**Races 1 and 2 had different machines, and left out the final comparison of bytes.** Runs of one variant differ by about 0.03, or by 0.4 while a member can fall behind.

| `dense` cold, race 1 | | The last index, s |
|---|---|---|
| As it was (the host was busy during this row and the next) | 1.84 | 2.33 |
| `Have`s travel on stripes | 1.93 | 2.44 |
| That, with frames of 700 KiB, sockets that take whole frames, and grants in runs | 1.26 | 1.35 |
| The third row, and a share of 1.5 ms | 1.20 | 1.36 |
| The third row, and half as many stripes, or three threads, or less spinning, or equal weights for sources, or adjacent blocks | 1.31, 1.57, 1.61, 1.62, 1.34 | 1.65 to 2.04 |

The last row shows only how often a member fell behind. In race 2 the share followed the best rate that the link had kept up, and none did in 25 runs.

| `dense` cold, race 2 | |
|---|---|
| A share of 4.5 MB at 25 Gbit/s | 1.23, 1.21, 1.24 |
| 3 MB | 1.20, 1.21, 1.16 |
| 4.5 MB, and a sender's window of 5 ms, up to 16 MiB | 1.21, 1.20, 1.20 |
| 3 MB, and that window | 1.21, 1.19, 1.18 |
| The third row, with frames of 256 KiB | 1.22, 1.22 |
| The same, with at most 256 KiB unsent in a socket instead | 1.20, 1.23 |
| The same, without runs of grants | 1.18, 1.16 |
| The same, with `Have`s held until the pair is idle, as before | 1.19, 1.20 |
| The same, with `Have`s sent on the usual link | 1.17, 1.19 |
| The same, with a thread for each 0.8 cores of I/O instead of 0.5 | 1.26, 1.30 |

| `rack` warm | Race 1 | Race 2 |
|---|---|---|
| Twelve hashing threads | 1.45 | 1.53 |
| No limit on a scatter's staging | 1.49 | |
| Hashing under `SCHED_IDLE`, which busy workers could starve | 1.34 | |
| One hashing thread, so that a lone reader waits several times as long | 1.20 | |
| **Half of the threads end when one waits 1 ms for a core** | | 1.27, 1.27 |

| `rack` on 12 nodes at `--scale 0.3`, on ten cores that it fills | Packets a MB | Nodes' CPU s |
|---|--:|--:|
| Stripes from 1.7 Gbit/s | 33 | 9.4 |
| Those, without `SO_RCVLOWAT` | 32 | 9.9 |
| **No stripes**, so TCP's acknowledgements can ride on payload | 26 | 8.9 |
| No stripes, and one thread | 26 | 8.3 |

## The decision
- A swarm's shares are cut from 512 KiB plus 1 ms of the link's best rate, which is 3.6 MB at 25 Gbit/s. Twelve blocks are still the least, so slow links did not change.
- Above 12 Gbit/s a sender has 5 ms of slack, and may fill half of its direction's budget.
- Stripes open from 2.7 Gbit/s ([now 4.2](#a-third-race)), and have long frames. `Have`s go on the usual link whenever a stripe is written. That gained nothing measurable, but without it they wait until the pair has nothing in flight.
- A node has [an I/O thread](io-threads.md) for each half core that it spends in socket calls, as long as each is three quarters busy.
- Hashing threads give way.

These are alternating runs on 32 idle cores of a Zen 3 EPYC, with every byte compared. The last five rows are single runs. Encryption used OpenSSL 3.5.

| Over the wire limit | e183981d | a6308853 | Goal |
|---|---|---|---|
| `dense` cold | 4.77, 4.87, and a run that our script cut off at 30 s | 1.18, 1.17, 1.17 | 1.2 |
| `dense` warm | 5.99, 5.69, 5.95 | 1.18, 1.20, 1.20 | 1.35 |
| `rack` cold | 1.27, 1.30, 1.25 | 1.11, 1.10, 1.11 | 1.06 |
| `rack` warm | 1.44, 1.54, 1.32 | 1.25, 1.28, 1.25 | 1.15 |
| `dense` and `rack` cold, encrypted | | 2.06 and 1.80 | 1.15 for `rack` |
| 3 GB at 25 Gbit/s, and 5 for a connection | | 1.05 | 1.15 |
| 3 GB to three nodes at 100 Gbit/s | | 2.14 | 1.4 |
| An uncapped pair, as a share of six bare streams | | 0.70 | 0.8 |
| The same, encrypted | | 0.64 | 0.8 |

`rack` cold takes 79 CPU s, where it took 54. A small get beside it had a p99 of 5.0 ms, and a small job took 3.2 times its time alone, against [about 2 before](windows.md).

What else it costs: above 12 Gbit/s, stalled destinations can hold twice as much of a sender's budget. `plasmid bench queue --rate 20Gbit` gave four destinations 93 to 105% of the mean, no push out of order,
and the same time beside a frozen destination as alone (one run). Memory under incast was not measured again.

## What bounds the rest
The benchmark's network is kernel code that runs on the nodes' own cores. A third of a node's samples are under `net_rx_action`, and a tenth under the bridge's netfilter hooks.
So we ran bare TCP streams, which hash each block, in a ring of hosts on that network. They had 32 cores of a Zen 3 EPYC, where OpenSSL 3.5 does not use VAES. Each rate is a sum of the hosts' medians, and so errs high.

| Like | Bare streams, GB/s | Their CPU s/GB | The job at that rate, over its limit | Plasmid's CPU s/GB |
|---|--:|--:|--:|--:|
| `dense` | 14.6 | 1.2 | 1.10 | 1.5 |
| `dense`, encrypted | 13.6 | 2.0 | 1.18 | 2.9 |
| `rack`, encrypted | 14.8 | 1.9 | 1.28 | 2.6 to 3.0 |
| 3 GB to three nodes at 100 Gbit/s | 31.7 | 0.69 | 1.18 | 0.8 to 1.0 |

- **Encrypted `rack` cannot reach 1.15 on this machine,** but we are well above the floor too. In an encrypted pair on a Zen 5, the cipher has 17% of the samples and copies into and out of OpenSSL 15%. Only a record layer of our own would avoid those.
- **The broadcast at 100 Gbit/s** keeps only 16 cores busy, so it waits for something that we did not find. Its profile is 80% system calls and 5% spinning for the lock. Neither larger shares, `--inflight 256MiB`, fewer stripes nor more threads brought it under 1.9.
- **`wide` and `swarm`** took 1.20 and 1.96, and `wide` in 15 racks 1.26, in single runs whose host was somewhat busy. They need 265, 228 and 287 CPU s, which on 32 cores are 0.96, 1.62 and 1.04 times their limits.
  The index also starts late, by 0.7 s in `wide` and 3 s in `swarm`. Its source needs about 0.15 ms for each subscriber, but gets 3.5% of a core while the others open their connections (400 nodes on ten cores).

## Wrong guesses
- **That held `Have`s were why the broadcast was slow.** It took 2.28 with them held, and 2.25 and 2.31 without.
- **That the limit on staging had slowed `rack` warm.**
- **That granting in runs would save packets.** Most small packets are TCP's own acknowledgements.
- **That time spent in socket calls shows a need for threads.** On a crowded machine it includes waits for a core. A small get beside `rack` then had a p99 of 7.3 ms, against 6.0 on two threads and 4.2 on one.

## On another machine
`dense` missed its cold goal at cbe0a83b, on another 32-core machine and with a new seed. These are three interleaved runs, over the wire limit. The slower runs of cbe0a83b coincided with more CPU steal time.

| Commit | Cold | Warm |
|---|---|---|
| 095eb1ec | 1.99, 1.75, 1.76 | 1.67, 1.71, 1.55 |
| cbe0a83b | 1.37, 1.53, 1.25 | 1.32, 1.46, 1.30 |

The code had not become slower. With the same seed, in alternating runs on 32 idle cores of a Zen 3:

| Commit | Cold | Warm |
|---|---|---|
| a6308853 | 1.21, 1.19, 1.16, 1.16, 1.15, 1.14 | 1.20, 1.18, 1.17 |
| 7a9034e6 | 1.19, 1.16, 1.15, 1.14, 1.15, 1.13 | 1.17, 1.23, 1.16 |

## A third race
`rack` took more CPU time than in version 1.1, and we guessed that a round of decisions for each block was the cost. 038e40e8 keeps the variants as a patch. **Each cell is one run.**
First, `rack --nodes 9 --scale 0.4` and 2 GB to three nodes at 100 Gbit/s, on ten cores of a busy Zen 5, which both fill:

| Each change alone | `rack`, over its limit | Its nodes' CPU s | The broadcast |
|---|---|---|---|
| None, three times | 1.11, 1.11, 1.12 | 10.3, 10.4, 9.7 | 2.58, 2.52, 2.69 |
| No stripes | 1.09 | 9.3 | 3.22 |
| `SO_RCVLOWAT` on the usual link too | 1.11 | 10.1 | 2.32 |
| A source is granted two blocks at a time | 1.11 | 9.6 | 3.20 |
| A new thread only when the others are 97% busy | 1.15 | 10.4 | 2.65 |
| The lock spins 50 times instead of 2,000 | 1.11 | 10.2 | 2.78 |
| A sleep of 50 µs before each wait | 1.13 | 10.4 | 2.64 |
| Rounds of 1,000 KiB instead of 200 | 1.13 | 10.4 | 2.78 |
| Three times a swarm's slack | 1.17 | 10.4 | 2.72 |
| That slack, and four adjacent blocks in one `sendfile` | 1.15 | 10.0 | 2.61 |

Then 32 cores of a Zen 3, with `rack --scale 0.5`. **Its host was busy during the first three rows,** so their times cannot be compared with the others', and their CPU times may be high.

| | `rack` | Its nodes' CPU s | `dense` | The broadcast | An encrypted pair's CPU s/GB |
|---|---|---|---|---|---|
| As it was | 1.23, 1.21 | 36.8, 38.3 | 1.21 | 2.84 | 2.11 |
| `SO_RCVLOWAT` on the usual link | 1.18 | 37.5 | 1.70 | 2.40 | 2.11 |
| **Stripes from 4.2 Gbit/s** | 1.20 | 35.5 | 1.22 | 2.29 | 1.67 |
| [Fewer allocations](tls.md#the-newer-openssl-in-a-build-from-source) and empty reads in TLS; for plain traffic, as it was | 1.13 | 37.5 | 1.20 | 2.39 | 1.86 |
| All three | 1.11 | 35.7 | 1.20 | 2.17 | 1.60 |
| All three, and threads at 95% | 1.11 | 35.0 | 1.22 | 2.33 | 1.63 |
| All three, and 100 spins | 1.11 | 35.2 | 1.39 | 3.01 | 1.70 |
| All three, and two adjacent blocks at a time | 1.10 | 35.5 | 1.20 | 2.24 | 1.67 |

The guess was wrong: no kind of batch gained more than the noise. We kept the higher threshold (c067aef4), which saves about 5% of `rack`'s CPU time. Its cost is that a connection capped between 2.7 and 4.2 Gbit/s no longer gets stripes.
The low-water mark was left out, since on the usual link each packet shows the failure detector that a slow peer has not stalled.

### Profiles of the rows that miss
These are percentages of `perf`'s samples on the ten cores, before the higher threshold. The first three columns are of the benchmark's processes, and the last is of the cores. The virtual network mostly runs inside the system calls.

| | `rack`, 9 nodes | The same, with OpenSSL 3.5 | The broadcast | `swarm`, 400 nodes |
|---|--:|--:|--:|--:|
| System calls that send | 41 | 28 | 36 | 20 |
| Those that receive | 24 | 13 | 21 | 13 |
| The virtual network and TCP's input (`net_rx_action`) | 31 | 18 | 24 | 26 |
| The kernel's copy to the reader | 8 | 5 | 9 | 2 |
| The cipher | | 10 | | |
| `memmove`, mostly into and out of OpenSSL | | 10 | | |
| Our largest function | 1.6 | 0.9 | 1.5 | 0.5 |

- **`rack` is bound by cores.** Seven nodes, which ten cores can serve, took 1.03 times the limit cold, with each task's link at 9.5 to 10 Gbit/s in most samples of 40 ms. A task's node used 1.4 cores.
  Warm took 1.16: the producer's link is full only after 0.2 s, when the tasks have hashed the index, and the last gather adds 0.03 s.
- **The broadcast** takes 0.9 CPU s/GB on the Zen 3, so 1.4 would need 24 cores to be busy throughout, which is every thread of the four nodes. It fills about 16. Less spinning slows it by a third, which points to the lock, but we have not shown that.
- **`swarm` is bound by cores,** which were 96% busy. On 400 nodes it took 1.49 times its limit and 64 CPU s, against 1.54 and 66 for e183981d (one run each). Our code has 22% of the samples. `wide` was not profiled again.

## A fourth race
**Only an uncapped pair became faster, by about 9%, and no further goal was met.** 93eb355b keeps the variants of ac720bc9 as a patch. They took turns on 32 idle cores of a Zen 3, with OpenSSL 3.0 and every byte compared.
Each table had a machine of its own. `rack` ran cold at `--scale 0.4`, and is given over its wire limit.

| Each change alone | Pair, Gbit/s | Three nodes at 100 Gbit/s, Gbit/s in all | `rack` | `rack`, encrypted |
|---|---|---|---|---|
| None | | 137, 132, 114 | 1.11, 1.16, 1.11 | 1.85, 1.95, 1.88 |
| The benchmark's bridge calls no netfilter hooks, as in all rows below | 99, 88, 90 | 131, 130, 128 | 1.16, 1.12, 1.10 | 1.90, 1.84, 1.85 |
| Six adjacent blocks at a time | 108, 100, 98 | | | |
| A window grows after 8 MiB, before its sample of 10 ms has ended | 97, 101, 104 | 125, 132, 132 | | |
| Up to ten threads for the pair, and eight for the three | 115, 113, 98 | 131, 140, 116 | | |
| At most two threads | | | 1.11, 1.10, 1.07 | 1.75, 1.94, 1.76 |
| Frames of 256 KiB on stripes | 91, 86, 84 | 129, 130, 126 | | |
| A swarm's slack is 3 ms, or 4 for `rack` | | 143, 140, 127 | | 1.96, 2.17, 2.06 |
| A seeder shows up to 48 MiB at once | | 125, 139, 127 | | |
| A record's place in the store is prefetched | | | | 1.85, 2.00, 1.83 |
| TLS reads no batches, which saves a copy | | | | 1.89, 1.92, 1.95 |

| With the hooks | Pair, Gbit/s | Its CPU s/GB | Encrypted pair, Gbit/s | Its CPU s/GB |
|---|---|---|---|---|
| As it was | 93, 102, 100 | 0.57, 0.51, 0.53 | 34, 40, 40 | 2.01, 1.76, 1.73 |
| A lone source's blocks in order | 98, 95, 112 | 0.54, 0.53, 0.50 | 35, 40, 41 | 1.98, 1.68, 1.69 |
| **That, and one `sendfile` for adjacent blocks** | 106, 107, 119 | 0.54, 0.45, 0.47 | | |
| A window grows by what its unfinished sample already holds | 104, 92, 120 | 0.59, 0.59, 0.51 | | |
| Up to eight threads | 103, 104, 100 | 0.61, 0.60, 0.63 | 40, 43, 44 | 2.12, 1.82, 1.94 |

We chose the bold row, which gains rate and saves CPU time. More threads buy their gain with CPU time that the workers need. The patch joins extents in the frame, which is wrong if the second is lent to a dataset's file, so the final code looks up each one.
The netfilter hooks stay, since removing them gained nothing that we could measure.

| Alternating runs | ac720bc9 | The final code |
|---|---|---|
| Pair, Gbit/s: medians of three, and the worst of all nine | 88.8, 94.7, 90.4 (85.0) | 98.8, 101.5, 94.2 (83.7) |
| Its CPU s/GB | 0.59, 0.59, 0.58 | 0.58, 0.52, 0.53 |
| Three nodes at 100 Gbit/s, over the limit | 2.42, 2.30, 2.47 | 2.22, 2.40, 2.37 |
| `rack` | 1.12, 1.12, 1.18 | 1.13, 1.13, 1.12 |

### What the new profiles show
These are percentages of the nodes' samples, without those of committing the store. Seven nodes of `rack` ran on three cores of a Xeon, with OpenSSL 3.5. The plain run had links of 4 Gbit/s.

| | Plain | Encrypted |
|---|--:|--:|
| The kernel's copies to and from the node | 21 | 10 |
| `memmove`, mostly into and out of OpenSSL | | 19 |
| The cipher | | 15 |
| The virtual network and TCP's input | 16 | 8 |
| Checksums of arriving blocks | 6 | 3 |

- **Encrypted `rack` is bound by CPU time.** On the Zen 3 it keeps 27 of 32 cores busy, and takes 53 CPU s where clear text takes 29. Its goal allows 39. With VAES, the four copies around OpenSSL cost more than the cipher.
- **`wide` is nearly bound by cores.** It took 1.19 times its limit and 275 CPU s, which on 32 cores is the limit itself. Of all cores' samples, 54% were in the kernel, 18% in our code and 20% idle.
  The virtual network and TCP's input alone had 25%, and `sendfile` 6%. The recording began late, and ran a little into the final check.
- **`swarm`** took 1.71 times its limit and 231 CPU s, so the cores were 96% busy. Its recording missed most of the run, and [the earlier profile](#profiles-of-the-rows-that-miss) stands.
- **`rack` does take 35% more CPU time than e183981d:** 37.2 and 36.7 s against 27.5 and 26.9 in alternating runs at `--scale 0.5`, for 1.11 times the limit against 1.33. Threads are not why, since a limit of two saves about 2%. We did not find the cause.
- **Nor did we find what the three nodes at 100 Gbit/s wait for.** More slack, longer showings, earlier growth and eight threads together reached 136 to 151 Gbit/s, and the goal needs 214.
- `dense` cold took 1.23, 1.27 and 1.19 times its limit, and 35 CPU s. It was not profiled again.

[Later profiles](runs/link-profiles.md) cover every row that misses, and show that threads are the cause of `rack`'s CPU time after all.
