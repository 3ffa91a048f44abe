# Threads are counted with their decisions, and none exists only to send

2027-01-10. **Stands.** It follows [the first work on `dense` with the defaults](dense-with-the-defaults.md). `dense` is now at 1.46 times its [wire limit](README.md#terms) cold, which misses the goal of 1.3, and at 1.35 warm, which just meets its goal in the median.

## The benchmark disagreed with its limit
The limit spreads second copies evenly. In the benchmark, **85% of them stayed on the producers' node,** so a warm run moved 72% of the bytes that the limit counts.
The tasks' stores were over three quarters full and a third of the size of the producers', so they declined. All stores are now alike and keep a quarter free, and a column shows the producers' part: 1.0 to 1.2 of an even share.

The index's second copy lands on a task's node, before and after that change. So only four of the five fetch it, and a cold run moves 86% of the bytes that the limit counts. The busiest link's load is as the limit has it.

## The problem
With spread copies `dense` took 1.97 and 2.18 s cold, and 1.45 and 1.80 s warm. We read `--timeline` beside counters in each node.
All figures are single runs on 32 idle cores of a Zen 3, without AVX-512. Each race had its own machine, and runs of one variant differ by about 0.1 s. Races compared every argument, but only 16 MB of the index.

| What we saw | Cause |
|---|---|
| For 0.3 s the producers' node had two threads, never idle, and sent 12 Gbit/s | They spent 1.3 cores in socket calls, 0.4 under the lock and 0.3 waiting for it. A third thread needed 1.6 in socket calls |
| In the slow runs, windows fell from 15 MB to 2 to 6 MB and stayed there | A few of the 5,000 gathers need under 64 KiB. Each such lone read shortened all windows of the reader and its holders for 500 ms |
| With a larger window, the sender stood at the budget's ceiling in up to all rounds, with 5 MB unacknowledged | We infer that pieces without acks had filled the budget, which they leave only 50 ms later. With a cap it no longer happened |
| With five threads, they waited 1 to 2.7 s a second for a lock that was held 0.55 | Holds last 1 to 4 ms and a frame 0.25 ms, so during a hold nothing is written |
| Cold, 23 to 28 cores were busy whatever we tried | About 2.1 CPU s for each GB, of which socket calls with their cipher take three quarters |

## The options
| Race 1 | Warm, s | Cold, s | The nodes' CPU s, cold |
|---|---|---|--:|
| As it was | 1.45, 1.80 | 1.97, 2.18 | 37 |
| A send window of 14 MiB from the start | 1.41 | 1.99 | 37 |
| Five threads from the start | 1.34 | | |
| Both. Lone reads struck this run | 1.75 | | |
| Four threads, that window, and larger ones for reading | 1.28 to 1.40, five variants | 1.89 to 1.92, four variants | 39 to 40 |
| Only a link's own thread writes it | 1.56; 1.43 and 1.67 on four threads | | |

| Race 2: the three changes below with a share of 0.7, and more slack | Warm, s | Cold, s | The nodes' CPU s, cold |
|---|---|---|--:|
| Those | 1.38, 1.44, 1.38 | 1.95, 1.95 | 42 |
| Threads start sooner | 1.47, 1.44 | 1.90, 1.91 | 43 |
| That, with long frames and `SO_RCVLOWAT` on the usual link | 1.29 | 2.09 | 45 |
| Ten times the spinning for the lock | 1.31 | 2.01 | 48 |
| Still larger windows | 1.42 | 2.01 | 44 |
| Stripes from half the rate; from twice | 1.48 | 2.58; 2.25 | 49; 44 |
| Two hashing threads; a shorter line of scatters | 1.38; 1.46 | | |

### Threads that only send
7fd2668b hands a link with 200 KiB of payload queued to a pool of threads, which never take the `CoreLock`. The next commit removes it.
**That race's host withheld up to 60 CPU s a run,** so its times say little. Its CPU times all point one way, as did [those of an earlier send thread](io-threads.md).

| Race 3 | Without the pool | With it |
|---|---|---|
| `dense` cold, the nodes' CPU s | 34 | 39 to 47 |
| `rack --scale 0.5`, the same | 47 | 57 |
| An encrypted pair, CPU s/GB | 1.23 | 1.36, 1.37 |
| `dense` cold, s, in the two runs with little steal time | Not had | 2.11, 2.12 |
| `dense` warm, s | 2.39 | 1.26 to 1.98 |

In those two cold runs the scatters ended at 1.2 s instead of 1.6 or later, but the index then ended later by as much. The sender's window stayed full, since acks still wait for the lock.
A pool might pay on a producer that has a machine to itself. We could not show that.

## The decision
- The number of threads follows the time in socket calls **plus that under the lock**, at 0.75 cores each.
- A lone read shortens the windows for 20 ms. These add up, to 500 ms at most, so a steady reader is served as before.
- A peer is asked for an ack after 512 KiB without one.
- Windows keep their slack. Starting them large gained 0.04 s, which is within the noise.

Together with other work on the lock, that gave 1.33, 1.33 and 1.28 s warm, and 1.90 and 1.87 s cold. **We did not time the three changes apart,** nor alternate them with the commit before.
What it costs: the nodes take about 41 CPU s cold instead of 37, and 19 warm instead of 15. A reader that makes fewer than 50 lone reads a second finds longer queues, by a few milliseconds at worst; that was not measured.

## The result
These are runs of 79ef2d44 on a further machine, with a seed that nothing was tuned on, and with every byte compared. Ray's two runs alternated with ours.

| | Seconds | Over the limit | Goal |
|---|---|---|---|
| Cold | 1.96, 2.08, 2.00 | 1.43, 1.51, 1.46 | 1.3. **Missed** |
| Warm | 1.40, 1.31, 1.24 | 1.45, 1.35, 1.28 | 1.35 |
| Ray 2.61.0, cold, in clear text with one copy | 46.5, 46.7 | | 30 times ours. **Missed:** 23 |

**So no gain is shown for a cold run,** which now takes more CPU time. An encrypted pair moved 68 Gbit/s at 1.16 CPU s/GB. That is 0.78 of [the floor's](encryption.md) rate at 1.38 times its CPU time, though the floor was measured on another machine.

## The other profiles
These are single cold runs. The last two columns alternated, each with its own benchmark.

| Seconds, and over the limit | At 7203773b | Now | 75cb22ab |
|---|---|---|---|
| `rack`, the defaults | 3.69, 1.36 | | |
| `rack --scale 0.5`, the defaults | | 1.86, 1.37 | 2.47 |
| `wide`, the defaults | 11.6, 1.29 | | |
| `swarm`, the defaults | 10.5, 2.30 | | |
| `rack --scale 0.5`, clear text | | 1.47, 1.12 | 1.46 |
| `wide`, clear text | | 10.4, 1.20 | 10.4 |
| `swarm`, clear text | | **7.05,** 1.60 | 6.67 |

All are bound by the cores. `swarm` is the worst gap: its links are nearly idle for the first 3 s, while the scatters and gathers open their connections. It was 6% slower in clear text than 75cb22ab, with 6% more CPU time, which we have not traced.
In `wide` a block of 60 KiB costs four packets and one sleep, about 370 µs. In `rack`, 23% of the packets are TCP's bare acknowledgements and 9% are messages, so larger batches can save little.

An encrypted pair reaches 82 Gbit/s, close to the floor's 88, but only after 80 ms of its 370. Over the whole transfer it moved 64 to 76, and starting nine threads at once did not change that.

## Wrong guesses
- **That the send window was the bottleneck.** It was full because the threads behind it were.
- **That threads which never wait for the lock would save the CPU time of that wait.** Their wakeups cost more.
- **That more threads would shorten a cold run.** They move time between the index and the arguments.

## At cbfd9f02
With forwarding in crowded stores merged, three runs alternated with 75cb22ab on 32 idle cores. Cold took 1.88, 1.89 and 1.83 s (1.37 times the limit), against 3.58, 2.77 and 2.94.
Warm took 1.26, 1.25 and 1.25 s (1.30), against 1.88 and 1.86. The old commit's first warm run was cut off by our limit of time.
