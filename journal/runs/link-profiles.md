# What bounds each row of the main job and of large transfers

These are profiles of cd22befb on an idle virtual machine with 32 cores of a Zen 3 and OpenSSL 3.0. **Each row is one run,** with seed 5. The racks, the waits for a core and the trials below had a second such machine.
`perf` sampled all cores for the length of the clock, which slows a run by a few percent. Beside it, the cores' busy time and each link's bytes were read every 5 ms, or 50 ms with 600 nodes.
[Fast links](../fast-links.md) has the earlier races.

*Allowed* is the goal's time multiplied by the 32 cores, or by the nodes' I/O threads where those are fewer. *Network* is the virtual switch and TCP's input, which run on the same cores.
*Link* is the tasks' mean inbound rate, as a percentage of the link's, in the first tenth of the run, the next three, the next five and the last.

| Row | Result (goal) | GB sent | CPU s (allowed) | Cores busy | Link, % | Largest costs, CPU s | What bounds it |
|---|---|--:|--:|--:|---|---|---|
| `dense` | 1.26 (1.2) | 20.5 | 34 (48) | 66% | 51, 84, 84, 77 | Network 9.6, sending 6.8, receiving 6.0, our code 5.7 | **The start** costs 0.05 of the limit: the rate takes 150 ms to rise. Why the link then idles a sixth of the time is **not shown**; threads are half idle |
| `rack` | 1.14 (1.06) | 49.6 | 71 (89) | 74% | 79, 85, 94, 81 | Network 24, receiving 15, sending 15, our code 12 | **The links, nearly.** Half of the excess is lost while arguments share them with the index, a quarter after that, and the rest at the start and end. Threads then wait for a core half as long as they run |
| `rack` warm | 1.25 (1.15) | 4.3 | 20 (35) | 53% | Producers: 48, 70, 94, 81 | Checksums 7.3, network 3.5 | **One machine's memory or cores.** Fifteen nodes check 45 GB of resident index in 0.5 s, and slow the producers meanwhile. With a 30 MB index the row takes 1.13 |
| `wide` | 1.20 (1.12) | 53 | 280 (308) | 85% | 29, 79, 95, 80 | Network 93, our code 66, receiving 25, sending 27 | **Cores** for the first 4 s, which are 94% busy with the arguments, and then the links. The index starts 0.7 s late |
| `wide` in 15 racks | 1.31 (1.2) | 53 | 319 (330) | 88% | 16, 63, 94, 74 | Network 118, our code 70 | **Cores,** likewise. The racks' bridges add 24 CPU s |
| `rack`, encrypted | 1.91 (1.15) | 49.6 | 137 (96) | 86% | 45, 52, 56, 45 | OpenSSL 47, `memmove` 19, sending 17, our code 16, network 15 | **Cores.** OpenSSL, the kernel's network code and checksums alone take 93 CPU s |
| `dense`, encrypted | 2.38 (none) | 20.3 | 64 | 66% | 28, 43, 45, 40 | OpenSSL 20, our code 8.3, sending 8.3, `memmove` 6.8 | The cores would allow 1.6. **Threads are 45% idle,** for a reason that is not shown |
| Three nodes at 100 Gbit/s | 2.85, or 2.60 without `perf` (1.4) | 9.1 | 9.8 (8.1) | 45% | 10, 34, 43, 27 | Network 2.8, receiving 2.3, sending 2.1, our code 1.7 | **Threads:** all 24, always busy, would give 1.7. The start takes a fifth of the run, and the readers' threads are then a quarter idle |
| Uncapped pair | 96 Gbit/s (120) | 3 | 1.9 (2.4) | 24% | | Receiving 0.6, sending 0.5, our code 0.3 | **The start:** about one core is busy for the first 25 to 60 ms of 250. Then threads are a quarter idle |
| The same, encrypted | 29 Gbit/s (54) | 3 | 6.9 (5.3) | 26% | | The cipher and its library 3.0, sending 0.9, `memmove` 0.7 | **Threads:** all 12, always busy, would give 42 Gbit/s. The start takes 0.15 s of 0.81 |

The pairs' goals are 0.8 of [the bare streams](performance.md#version-20-against-its-goals-at-c067aef4), which were not run again.

## Why `rack` takes more CPU time than version 1.1
**It is the extra threads.** An earlier race had cleared them, because a limit of two saved little. But nearly all of the cost comes with the second.

| `rack` cold, CPU s | e183981d | cd22befb with `--threads 1` | cd22befb |
|---|--:|--:|--:|
| Threads in a node, on average | 1 | 1 | 3.2 |
| All cores | 55.5 | 49.6 | 70.9 |
| The nodes | 47.0 | 47.4 | 70.8 |
| TCP's input, which includes waking the reader | 4.4 | 4.3 | 9.9 |
| The virtual switch | 9.5 | 10.0 | 14.6 |
| Our code, which includes spinning for the lock | 5.2 | 5.1 | 12.3 |
| `epoll_wait` | 0.6 | 0.6 | 2.5 |
| Of all those, waits for the kernel's spin locks | 1.2 | 1.2 | 5.1 |
| Context switches, thousands | 39 | 44 | 259 |
| The median task and the last have the index, s | 3.33, 3.41 | 2.86, 3.25 | 2.94, 2.98 |

One thread is about 90% busy, so it seldom sleeps and finds several blocks in each round. Three are woken for single packets. What they buy is that no node falls behind.

## Wrong guesses
- **That the kernel stacks a node's threads on one core.** In the pair and the three nodes, threads waited for a core 3 to 5% as long as they ran. Giving each its own cores took the three from 0.77 to 0.72 s, and did nothing for the pair or `rack`.
- **That `rack` needs more in flight.** At `--scale 0.5` it took 1.11 and 1.12 as it is, 1.14 with a swarm's slack of 2.5 ms, 1.10 with a sender's of 6 ms, and 1.12 with both.

## A trial: any free thread takes the next ready socket
Each busy link belongs to one thread, so a link can wait while other threads idle. In this trial all threads waited on one `epoll` with `EPOLLONESHOT`. **It is not in the tree** (see 0ef1df86): it has had no fault test or sanitizer run, and it costs `rack` CPU time.
The runs alternated on a third machine of 32 cores. In `dense`, one worker of each node compared their shared index.

| | 0ceb9846 | The trial | Median CPU s, before and after |
|---|---|---|---|
| `dense` cold, over its limit | 1.21, 1.19, 1.22 | **1.16, 1.18, 1.18** | 35, 37 |
| `rack --scale 0.5` | 1.09, 1.09, 1.10 | 1.10, 1.13, 1.10 | 37, 40 |
| The same, encrypted (one run) | 1.83 | 1.91 | 65, 71 |
| `dense`, encrypted | 2.23, 2.20, 2.15 | 2.18, 2.38, 2.19 | 61, 67 |
| Three nodes at 100 Gbit/s | 2.33, 2.28, 2.25 | **2.17, 2.14, 2.06** | 8.2, 8.9 |
| Pair, s | 0.21, 0.23, 0.22 | 0.24, 0.22, 0.21 | 1.5, 1.5 |
| Encrypted pair, s | 0.67, 0.61, 0.61 | **0.52, 0.53, 0.53** | 5.0, 4.9 |

So fixed ownership explains part of the idle time in `dense`, the three nodes and the encrypted pair, and none in encrypted `dense`. A small get's p99 beside the trial was not measured. Single runs on top of it gave two leads:
- With a swarm's slack of 3 ms, encrypted `dense` took 1.99.
- **The slow start is a late start of threads.** A pair's eight stripes were open after 7 ms, but the reader's second thread came at 59 ms and the holder's at 69. In `dense`, two nodes' third threads came at 87 and 101 ms.
  We suspect the rule that a node must use three quarters of a core first, which two nodes that share a core cannot meet. That is not shown.
