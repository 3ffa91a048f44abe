# `crumbs` waits for memory

**No longer stands:** the huge-page heap was [removed](removals.md) on 2027-01-05.

[Two attempts](small-objects-again.md) had left `crumbs` at 7.6 s on an EPYC, where the goal is 6. This one was made on an idle
32-core Xeon virtual machine, where the same code (906410b) took 13.2, 11.1 and 12.2 s. "Small" is
`plasmid bench job --profile crumbs --mode cold --nodes 420 --scale 0.7`. Except under "The result", runs were ended before their
check of the bytes, and constants were set from the environment in a throwaway build.

## What it spends
A full run opens 182,000 connections, and sends 6.2 to 6.6 million TCP segments with data and 5.2 to 5.6 million without. It switches
context 650,000 times, so a waking handles about ten frames. In a profile of the whole machine, as shares of the time that was not idle:

| `sendmsg` | `recvmsg` | `epoll_wait` | Timers | `connect` | The node's own code and libc | Workers |
|---|---|---|---|---|---|---|
| 28% | 11% | 8% | 3% | 1.4% | 31% | 10% |

Our own largest function has 1%. Nearly every sample is the first touch of something. A chase of pointers through 1 GB took
780 and 1,000 ns a step in small pages, and 400 and 360 in huge ones.

A producer's node is running or waiting for a core during nine tenths of its scatters (0.87 and 8.1 s, of 9.1), and readers use
whatever else there is. So what one saves on gathers comes back as more and thinner gathers. But that is not much to win here: with
`--gather once`, which has no thin gathers, the job took 10.3 s, and with `--timeout 100s`, which has no pings and no reports, 10.0 s.
The run before those two took 11.1 s.

| Small | Seconds | Segments with data, millions |
|---|---|---|
| as it is | 4.08 | 2.08 |
| three exchanges at a time for a reader of slow peers, and senders' windows of 2 MiB | 4.27 | 2.20 |
| rests twice as long, and senders' windows of 4 MiB | 4.25 | 2.05 |

`SCHED_BATCH` for the nodes gave 13.2 s at full size, against 13.2.

## Seeing one part in a hundred
Three small runs of one binary took 4.30, 4.70 and 4.98 s, which is why the earlier attempts could not tell whether huge pages help.
So we gave the nodes of *one* run different builds, in turn, and compared their CPU time. Two halves with the same build differed by 0.2%.

| Milliseconds of a task's node (of which outside the kernel) | Small | Small, again | Full |
|---|---|---|---|
| as it was | 241 (98) | 231 (89) | 438 (168) |
| link-time optimization | 243 (95) | | |
| 10 MiB of heap committed at the start, in small pages | 242 (101) | | |
| 2, 4 and 10 MiB committed at the start, in huge pages | 232, 223, 221 (84, 84, 82) | 212 (72) for 4 | |
| **huge pages from when the node is busy** | | 228 (73) | 435 (143) |

Huge pages take a sixth off the node's own code. Committing them at the start would gain 8% in all, but an idle node would hold 4 MiB
more, which [its tests](../tests/cluster/test_memory_limits.py) forbid. Taking them when the node becomes busy gains **only 1 to 2% here**:
this machine's host takes free huge pages away, and a first touch of one cost up to 8 ms, against 0.35 for one that it had left. We kept it
for machines that have no such host, and have not measured on one.

## Not built
- **No Ack for small pieces.** An Ack that waits two ticks would ride on another frame about one time in three, by the rate at which
  a pair of nodes talk. We reckon that at 2% of the CPU time. To wait longer, a sender would have to stop watching that peer.
- **A cheaper handshake.** Opening connections, with their signatures, is under a tenth even of `--gather once`.

What is left is a long list of misses of under 1% each. We know of no step that could be removed for the fifth that is lacking.

## The result
`plasmid bench job --profile crumbs --mode cold --runs 1 --seed 1`, in turn. Many other changes lie between the two.

| | 906410b | 6b074dc |
|---|---|---|
| Seconds | 12.66, 12.66, 11.56 | 11.64, 12.47, 12.73 |
| CPU s | 399, 400, 364 | 367, 393, 398 |

**No gain shows**, and the goal is still missed.
