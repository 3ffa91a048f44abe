# Threads for payload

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
