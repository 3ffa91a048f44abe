# Threads for payload

**Stands, except for the trial of each new thread,** which [a fixed number](#revisited-on-2027-01-05-a-fixed-number-on-fast-links) has replaced.

A node with several fast peers was held to one core: reading from four of them went no faster than from one. A
[send thread](send-thread.md) had lost, because every frame was handed over, and a waking costs 20 µs or more in a virtual machine.

## The design
| Option | Verdict |
|---|---|
| Threads that move bytes, and queues to and from one that decides | Not built: two wakings for each block, which is how the send thread lost |
| Fork and join over the links that are ready | Not built: a waking and a barrier in every round |
| Threads that each poll some links, and take turns at deciding under one lock | Built in 15a38fc |

So decisions are made one at a time, but not on one thread. The lock is dropped around each `recvmsg` with its hashing, and each
send. The one new danger is a grant that is revoked while its bytes are being written; revoking waits for that read, which cannot
block. The simulator lets whole steps pass between the start of a read and its report. That alone did not catch a planted bug, the
lack of this wait, in 5,000 seeds, since the room is seldom used again so soon. It now checks each read's places directly.

## When to start one
The first rule was that a thread at 95% of a core gets help. `plasmid bench job --profile rack --mode cold --runs 1 --seed 1`, on an
idle 32-core EPYC virtual machine, with 47 GB delivered:

| Links | Threads | Over the wire limit | CPU s |
|---|---|---|---|
| 10 Gbit/s | `--threads 1` | 1.23, 1.16 | 52, 49 |
| | help at 95% | 1.13, 1.11 | 77, 75 |
| 25 Gbit/s | `--threads 1` | 2.46 | 40 |
| | help at 95% | 1.83 | 49 |

At 10 Gbit/s that buys 6% for half as much CPU time again. We guess, and did not check, that most of this is two threads sharing
one physical core. Since 049cf9a a new thread is on trial for 50 ms, and stays only if the node moves a quarter of a thread's worth
more. `--threads 2` remains for those who would rather have the 6%.

The first version of the trial judged too early: a new thread spent its first 20 ms on the core of the one that it was to help.
And a failed trial of a third thread barred the second too.

## The result
Commit 96653c9 on the same kind of machine. Each figure is one run.

| `rack` cold | Over the wire limit | CPU s/GB | With `--threads 1` |
|---|---|---|---|
| 10 Gbit/s | 1.14, 1.15, 1.17 | 1.06, 1.10, 1.07 | 1.16 and 1.03 |
| 25 Gbit/s | 2.03, 1.90, 1.87 | 0.98, 0.87, 0.85 | 1.90 and 0.69 |

So `rack` misses the goal of 1 CPU second a GB by 7%. At 25 Gbit/s threads gain nothing that these runs can show. There the machine as a
whole moves 24 GB/s, and we take that for its limit, without proof.

| `plasmid bench links --size 1500MB --runs 1` | Gbit/s | Hub's cores | `--threads 1` | iperf3 |
|---|---|---|---|---|
| `pair` (3 GB, median of three; the worst was 41.6) | 43.4 | 0.95 | | 25.6 |
| `fan-in` | 70.3 | 1.84 | 47.9 | 142.6 |
| `fan-out` | 94.3 | 2.01 | 62.1 | 41.4 |
| `uneven-in` | 51.2 | 1.45 | 40.9 | |
| `uneven-out` | 57.5 | 1.42 | 45.9 | |

iperf3's own figures swing widely, and we do not know why. Its best stream, a quarter of 142.6, is still below `pair`.

**On a Xeon it is otherwise.** There `pair` ran at 11 to 20 Gbit/s beside other work, and at 44 to 60% of iperf3's 26 to 39 in three comparisons.
One core of that machine copies from cold memory to cold memory at only 25 Gbit/s, while iperf3's buffer stays in cache. One socket is read by one
core, so only a second connection between two nodes would change that.

## What did not make `rack` cheaper
One thread moves the same bytes for 40 CPU s when the links are at 25 Gbit/s and never fill, and for about 50 when they do. In a
profile of eight nodes, the copy out of the socket was 25% of the time and hashing 8%. The test network's timers, one for each
packet in a full token bucket, were 18%. These rivals are in 8370bb7:

| Rival | Result |
|---|---|
| `SO_RCVLOWAT` set to the rest of the frame | 50.4 CPU s, against 52.1 and 48.7 |
| Naps of 0.4 to 1 ms between rounds | On eight nodes of a busy Xeon, 20% less CPU time, but 1.5 times the limit against 1.2 |
| The same, less the time that the round took | 0 to 9% less, and no faster |

## Revisited on 2027-01-05: a fixed number on fast links
**The problem.** `ThreadScaler` added one thread at a time and gave each a trial of 50 ms. At 40 Gbit/s the main job lasts about a second, and
was over before the node had the threads that it needed.

**The options.** The figures are the wait over the wire limit for `plasmid bench job --profile rack --nodes 8 --rate 40Gbit --mode cold --runs 1`, in
four interleaved rounds on a 32-core Xeon virtual machine. Other work used some of its cores in every round: fewest in the third, and most in the fourth.

| Rule | Round 1 | 2 | 3 | 4 | The nodes' CPU s in round 3 |
|---|---|---|---|---|---|
| One thread | 2.21 | 2.11 | 2.08 | 2.35 | 8.7 |
| The scaler (41f7ff7) | 2.39 | 1.88 | 1.87 | 2.08 | 10.0 |
| Six threads from the start (`--threads 6`) | 1.56 | 1.33 | 1.29 | 1.84 | 16.9 |
| **Six threads once the node moves 2.7 GB/s** (19564d3) | 1.61 | 1.50 | 1.34 | 2.25 | 17.3 |

The scaler's row is from before the redesign of failure handling, and the others are from after it. On the code from before, four threads gave 1.54, 1.46
and 1.41 where the scaler gave 1.81 and 2.11, and bare TCP took 1.47 in one run. With a load average above 30 the threads gained little or nothing, and bare TCP
was far ahead: 1.14 to 1.44, against 1.90 to 2.88.

Threads from the start are quickest, but a node with helpers does not spin for its workers' small calls, and 1,000 idle nodes would have 6,000 threads.

**The decision.** A node starts half its cores, up to six, as soon as it has moved 2.7 GB/s over several links for 10 ms. That is a little more than
10 Gbit/s each way, so slower links never start any. The helpers end after a second below that rate. The scaler's 126 lines are gone.

It costs 70% more CPU time at 40 Gbit/s. A processor on which one thread cannot reach 2.7 GB/s never starts helpers by itself, and needs `--threads`.

On slower links nothing has changed. In three rounds with c6586bb, `wide` on 600 nodes took 1.19, 1.15 and 1.09 times its limit against 1.16, 1.14 and 1.13, with
a fifth more CPU time in the nodes, which [no longer rest](removals.md). `rack` at 10 Gbit/s took 1.08, 1.07 and 1.06 against 1.07 each time.

**Wrong guesses.** The first threshold was 1 GB/s, which started helpers on 10 Gbit/s links too. With 18 nodes on one busy machine that was slower in each of three
rounds: 2.43, 2.14 and 2.63, against 1.62, 1.78 and 2.25.
