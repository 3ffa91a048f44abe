# A small get on full links

Beside `rack`, the 99th percentile of a small remote get was 11 to 13 ms, and the goal is 5. [We had blamed](small-objects.md) the
queue in the token buckets. Figures are from `plasmid bench waits --cases busy` on an idle 32-core EPYC virtual machine.

## Where the time was
A ping between the same hosts, which the kernel answers, took 0.5 ms at the median and 3.5 ms at the 99th percentile, while a get
took 5.0 and 13. So most of the wait was in the nodes. A node's one thread is busy nearly all the time, so its window lies in its
sockets. A round of its loop read all of that, and then wrote as much, and a get waits for three rounds.

Less slack had not been enough because a window holds twelve pieces whatever its size, and twelve blocks of 480 KiB are 4.7 ms.

## What was tried
Each figure is one run, with the constants set from the environment in a throwaway build. * is with `--threads 1`. A *round* is
how much payload is read before the node acts and polls again, with sockets that bring only messages read first.

| Block, KiB | Fewest pieces | Slack, ms | Round, KiB | p99, ms | `rack` over its limit |
|---|---|---|---|---|---|
| 480 | 12 | 3 | all | 13.0, 13.1, 13.4, 13.3 | 1.19, 1.19, 1.19, 1.17 |
| 480 | 12 | 8 | all | 16.5* | 1.24 |
| 240 | 12 | 3 | all | 10.6* | 1.23 |
| 120 | 12 | 3 | all | 10.2* | 1.26 |
| 120 | 12 | 3 | 200 | 8.2, 8.6 | 1.44, 1.22 |
| 120 | 12 | 1 | all | 5.8* | 1.31 |
| 120 | 12 | 1.5 sending, 0.5 receiving | all | 5.9* | 1.25 |
| 120 | 12 | 0.5 sending, 1.5 receiving | all | 5.7* | 1.31 |
| 120 | 12 | 0.5 | all | 5.7*, 5.1 | 1.21, 1.18 |
| **120** | **12** | **0.5** | **200** | 4.7*, 4.9, 4.8 | 1.17, 1.14, 1.18 |
| 120 | 8 | 0.25 | 200 | 4.0 | 1.24 |
| 60 | 12 | 0.5 | all | 4.8* | 1.30 |
| 180 | 8 | 0.3 | 200 | 5.2, 4.1 | 1.14, 1.17 |
| 240 | 12 | 0.5 | all | 6.2* | 1.23 |
| 240 | 8 | 0.5 | all | 6.3* | 1.15 |
| 240 | 8 | 0.5 | 200 | 5.0, 5.3 | 1.16, 1.12 |
| 240 | 6 | 1 sending, 0.5 receiving | 200 | 4.8 | 1.15 |
| 480 | 6 | 0.5 | 200 | 5.7 | 1.24 |

The bold row won over its near equals because it keeps twelve pieces, which swarms on slow links need. We did not expect that a
swarm does *worse* with many more pieces in flight, and do not know why it does. A second connection for small traffic was not
built: it would pass the bytes in one socket, but not the queues in the switch.

**Short slack is not for all traffic.** On a busy Xeon one sender to four readers on loopback fell from 63 Gbit/s to 48 and 36, in
noisy runs, and no longer started a second thread. So windows are short only for half a second after a node has sent or answered an
express grant, and a swarm's shares are always cut from the short one. The price is that the first get after a quiet time finds the
longer queues.

**A first version rested with payload left over.** A gather from 100 nodes took 20 times its wire limit, since each short round was
followed by a [nap](swarm-cost.md), and the longer waits lengthened the naps.

## The result
Three runs of each, in turn, before (0ccacec) and after.

| | Before | After |
|---|---|---|
| p50 of a get, ms | 5.1, 5.1, 4.9 | 1.4, 1.3, 1.4 |
| p99 | 11.3, 11.9, 11.5 | 5.6, 4.9, 4.5 |
| A small job, over its time alone | 4.6, 2.6, 4.5 | 2.0, 1.6, 1.9 |
| `rack` beside those, over its limit | 1.25, 1.22, 1.25 | 1.12, 1.08, 1.10 |
| `rack` cold alone | 1.20, 1.19, 1.15 | 1.11, 1.09, 1.14 |
| its CPU s/GB | 1.15, 1.12, 1.09 | 1.04, 1.04, 1.02 |
| the same with windows always short | | 1.08, 1.10, 1.08; 1.03 s/GB |
| `rack` at 25 Gbit/s, one run | 2.05 | 2.25 |
| `wide --scale 0.5` cold, one run | 1.18 | 1.18 |
| `links` at 1500 MB, `pair` and `fan-out`, Gbit/s, one run | 30 and 57 | 31 and 63 |

## What did not make `rack` cheaper
In a profile of the whole machine, before the change, `sendfile` was 40% of the busy time, since it also carries each packet through the
test network and into the reader's socket. `recvmsg` was 27%, of which 15 the copy; the token buckets' timers 12%; hashing about 5%;
workers 2%. The bridge's netfilter hooks were 3%, and we left them, as they are part of the measure.

| Tried | Result |
|---|---|
| `TCP_CORK` around frames | Nearly all packets were full already. On the Xeon, 263,000 packets for 254,000 |
| Not widening the socket's buffer | On the Xeon, 15.5 CPU s for 15.4 |
| Pacing grants and pieces just under the link's rate, so that no bucket runs dry | 44 and 45 CPU s for 53, and a p99 of 3.8 ms with small blocks, but 1.31 and 1.40 times the limit |

The pacer was told the rate, and starved the later lanes. One that finds the rate itself is the likeliest way below 1 CPU s a GB.
With two threads always, the short windows gave 1.07 times the limit, for 69 CPU s.

## Sixty-four workers
On 14 cores of a noisy machine, 4, 12 and 64 workers put 329,000, 172,000 and 73,000 objects a second. That is a convoy: the
largest cost in the profile is spinning for the lock that the kernel takes on the store's file for each `pwritev`. Only a writable mapping, or a
file for each worker, would avoid it, and we left it [as it was](small-calls.md#a-put). Their gets all pass through the node's one thread.
