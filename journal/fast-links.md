# On fast links, a swarm's shares follow the link's best rate, and threads follow their work

2027-01-08, built in 0650864b, eba07a76 and a6308853. **Stands.** `dense` meets its goals without encryption. Most others are missed, chiefly for want of cores on the benchmark's one machine.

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
- Stripes open from 2.7 Gbit/s, and have long frames. `Have`s go on the usual link whenever a stripe is written. That gained nothing measurable, but without it they wait until the pair has nothing in flight.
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
