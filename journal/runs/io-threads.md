# Runs: threads

These belong to [the record on threads](../io-threads.md). All are from 2027-01-04 and the night after.

## A thread for each saturated thread
`plasmid bench job --profile rack --mode cold --runs 1 --seed 1` on an idle 32-core EPYC virtual machine, with 47 GB delivered:

| Links | Threads | Time / wire limit | CPU s |
|---|---|---|---|
| 10 Gbit/s | `--threads 1` | 1.23, 1.16 | 52, 49 |
| | help at 95% | 1.13, 1.11 | 77, 75 |
| 25 Gbit/s | `--threads 1` | 2.46 | 40 |
| | help at 95% | 1.83 | 49 |

We guess, and did not check, that most of the extra CPU time is two threads sharing one physical core. `--threads 2` remains for those who want the 6%.

## Threads on trial, at 96653c9
The same kind of machine. Each figure is one run.

| `rack` cold | Time / wire limit | CPU s/GB | With `--threads 1` |
|---|---|---|---|
| 10 Gbit/s | 1.14, 1.15, 1.17 | 1.06, 1.10, 1.07 | 1.16 and 1.03 |
| 25 Gbit/s | 2.03, 1.90, 1.87 | 0.98, 0.87, 0.85 | 1.90 and 0.69 |

`rack` missed the goal of 1 CPU second a GB by 7%.

| `plasmid bench links --size 1500MB --runs 1` | Gbit/s | Hub's cores | `--threads 1` | iperf3 |
|---|---|---|---|---|
| `pair` (3 GB, median of three; the worst was 41.6) | 43.4 | 0.95 | | 25.6 |
| `fan-in` | 70.3 | 1.84 | 47.9 | 142.6 |
| `fan-out` | 94.3 | 2.01 | 62.1 | 41.4 |
| `uneven-in` | 51.2 | 1.45 | 40.9 | |
| `uneven-out` | 57.5 | 1.42 | 45.9 | |

iperf3's figures swing widely, and we do not know why. Its best stream, a quarter of 142.6 Gbit/s, is still below `pair`.

On a Xeon, beside other work, `pair` ran at 11 to 20 Gbit/s, and at 44 to 60% of iperf3's 26 to 39 in three comparisons. One core of that machine copies between cold
pages at only 25 Gbit/s, while iperf3's buffer stays in cache. Only a second connection between the two nodes would change that.

## What did not make `rack` cheaper
One thread moves the same bytes for 40 CPU s on links of 25 Gbit/s, which never fill, and for about 50 on links that do. In a profile of eight nodes, the copy out of the socket was 25% of the
time, hashing 8%, and the timers of the test network's token buckets 18%. These variants are in 8370bb7:

| Variant | Result |
|---|---|
| `SO_RCVLOWAT` set to the rest of the frame | 50.4 CPU s, against 52.1 and 48.7 |
| Sleeps of 0.4 to 1 ms between rounds | On eight nodes of a busy Xeon, 20% less CPU time, but 1.5 times the limit against 1.2 |
| The same, less the time that the round took | 0 to 9% less, and no faster |

In a later profile of the whole machine, `sendfile` was 40% of the busy time, since it also carries each packet through the test network. `recvmsg` was 27%, of which 15 was the copy.
The token buckets' timers were 12%, hashing about 5%, and workers 2%. The bridge's netfilter hooks were 3%, and we left them as part of the measure.

| Variant | Result |
|---|---|
| `TCP_CORK` around frames | Nearly all packets were full already: on the Xeon, 263,000 packets against 254,000 |
| No larger socket buffer | On the Xeon, 15.5 CPU s against 15.4 |
| Pacing just under the link's rate, so that no token bucket runs dry | 44 and 45 CPU s against 53, and a small get's p99 of 3.8 ms with small blocks. But 1.31 and 1.40 times the wire limit |
| Two threads always, with the short windows | 1.07 times the wire limit, for 69 CPU s |

The pacer was told the rate, and starved the lanes that it served last. A pacer that finds the rate itself is the likeliest way below 1 CPU second a GB.

## Send threads for one driver's scatter
These threads were [removed](../removals.md). The goal was 500,000 objects a second, or 8 ms for a call of 4,000, and an EPYC did 343,000. The figures here are from a 32-core Xeon virtual machine, whose
speed changes by half from one minute to the next. There 906410b did 93,000 to 156,000.

Of a call's 31 ms, the driver's node was busy for 26 and its worker for 16. Two fifths to a half of the node's time was `sendmsg`: 200 frames a call, each of which wakes a process, and 10 MB to copy.
`--threads` does not help, since a link's thread needs the lock between any two system calls, and decisions hold it half of the time. So send threads were lent whole frames, and took no lock.
One wakeup served about ten frames.

Each row is one run of `plasmid bench objects --cases scatter --scale 0.2`. The last column corrects for the machine's speed at the time.

| Changes, cumulative | Thousands of objects a second | A call's time / the time to generate its input |
|---|---|---|
| as it was | 130, 114 | 7.1, 6.1 |
| [huge pages](../small-objects.md) | 165, 134 | 6.3, 5.4 |
| and `--threads 3` | 142 | 4.8 |
| and two send threads | 184 | 4.3 |
| three | 141 | 4.0 |
| three, from two links on, and a window of 4 MiB | 167 | 5.0 |
| **two, and the owner's table in runs of 3,250** | 248 | 4.1 |
| the same with that window, and prefetching 4 KiB of each buffer | 200 | 5.4 |

The worker was then as busy as the node. A sixth of its time went to its table of records, which grew step by step to 1.7 MB for every 26,000 objects. A segment of the table is now an eighth of that,
and is made at full size if the last one filled. That change remains.

A node lent frames only while it had had half a core for the last 20 ms, since on `crumbs` no producer gets a fifth of one. The same command, interleaved, with other changes between the two commits:

| | Before (906410b) | After |
|---|---|---|
| Thousands a second | 107, 129, 93 | 206, 172, 197 |
| CPU µs an object, in all processes | 27.6, 24.3, 29.5 | 25.3, 25.7, 26.1 |

That is 1.8 times as fast, by the medians. A single run at full size, on 6b074dc, gave only 157,000, so **the goal was missed**. The same gain would have passed it on the EPYC, where this never ran.
The node's bookkeeping takes 3 µs an object, and so do the worker's hashing, copying and Python.
