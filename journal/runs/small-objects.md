# Runs: millions of small objects

These belong to [the record on small objects](../small-objects.md). Figures are single runs unless several are given. Nodes still [slept between rounds](../swarm-cost.md) in all of them.

## The first attempt
The load is `plasmid bench job --profile crumbs --nodes 400 --scale 0.667`, on 14 cores of a busy machine, where the same code took from 6.9 to 8.6 s. Preloading mimalloc gave 7.75 s, and huge pages for glibc 7.74 s, against 8.44 s.

| Tried | With | Without |
|---|---|---|
| Acks of small reads wait for the next message (56d4263, removed in ad34daa) | 8.25, 8.82 s | 7.84, 8.58 s |
| the same, `swarm --nodes 440` warm | 1.59, 1.47 | 1.41, 1.51 |
| Senders' windows of 8 MB; then receivers' too | 7.08; 6.71 s | 7.15 s |
| Sleeping for up to 100 ms, full size | 9.64 s | 7.90, 8.59 s |

One driver scattered 241,000 objects a second in batches of 1 MiB, and 264,000 in batches of 512 KiB. They stayed at 4 MiB then, since smaller ones did not help this load.
The driver's node was the limit: 57% of its time was `sendmsg`, over half of which was delivery on loopback and waking the 100 receivers, twice each for a call.

## The second attempt
These are from an idle 32-core EPYC. On 14 cores of a busy machine, the same code took from 76 to 87 CPU seconds for half of `crumbs`, which hides any gain that we found.

`perf` on 400 nodes and 14 busy cores divided 157 CPU seconds as follows. No function has over 5%, and most samples are first touches of a connection's memory.

| `sendmsg` | `recvmsg` | `epoll_wait` | Timers | Calls that open connections, and signatures | The node's own code and libc | Workers, with the benchmark's pipes |
|---|---|---|---|---|---|---|
| 42 | 15 | 12 | 6 | 7 | 47 | 15 |

Frames at full size, by what they carry. Scatters alone take 3 s, and beside gathers 7.

| Thousands | Grants | Pieces | Acks | Offers | Reports and answers | Pings | All | Seconds | CPU s |
|---|---|---|---|---|---|---|---|---|---|
| before the change below | 1,669 | 1,607 | 1,308 | 304 | 383 | 73 | 5,854 | 7.43 | 219 |
| `--gather once` | 616 | 608 | 291 | 312 | 229 | 49 | 2,553 | 5.40 | 171 |

Rows two to four below are the attempts to use the cache better. All later rows include the changes of row two.

| `plasmid bench job --profile crumbs --mode cold` | Seconds | CPU s | Frames, millions | Kept |
|---|---|---|---|---|
| as it was (75619e9) | 8.06, 7.56, 7.56 | 239, 223, 222 | | |
| no buffers kept for an idle peer, and neighbouring numbers hashed together | 7.43, 7.64 | 219, 225 | 5.9 | no |
| and huge pages for the heap | 7.46 | 222 | 5.8 | no |
| or prefetching the links that are ready | 7.59 | 224 | 5.9 | no |
| or no sleeps at all | 7.86 | 250 | 5.9 | no |
| **an exchange of small reads takes 64 KiB of the window** | 7.00 | 206 | 4.8 | yes |
| and huge pages and prefetching | 7.04 | 207 | 4.8 | no |
| or senders' windows of 4 MB | 7.02 | 223 | 5.3 | no |
| 128 KiB, windows of 8 MB and batches of 30 MB | 7.27 | 232 | 5.4 | no |
| 256 KiB, four exchanges at least, and windows of 4 MB | 7.15 | 228 | 4.9 | no |
| 64 KiB, and **batches of 1 MiB** | 6.61 | 207 | 4.9 | yes |

A second series, all with batches of 1 MiB, met a busy host, where most runs took 10 to 14 s. Only its counts can be compared. The first column is what an exchange takes of the window, and the condition of 3 ms came after both series.

| Frames, millions | Nodes that push sleep | **They do not** |
|---|---|---|
| an exchange costs nothing | 6.5 | 6.2 |
| 32 KiB | 6.1 | |
| 64 KiB | 6.1 | 5.7 |
| 128 KiB, six at least | 5.8 | 5.6 |
| in a calmer minute: 64 KiB | 5.1 (7.34 s) | 4.8 (6.79 s, batches of 512 KiB) |
| 256 KiB, three at least | | 4.6 (7.89 s: a ping for every third exchange) |
| 64 KiB, batches of 512 KiB | 5.8 | |
| 64 KiB, senders' windows of 1 MB; of 2 MB | | 5.5; 6.0 |
| 64 KiB, and receivers of fast senders sleep too: calm; with windows of 2 MB | 5.0 (6.96 s); 5.9 | |
| the same without the 64 KiB, and with windows of 4 MB | 7.1 | |

| `plasmid bench objects --cases scatter --scale 0.25` | Thousands of objects a second |
|---|---|
| as it was, with batches of 4 MiB | 341, 299, 340; with row two above, 339, 351 |
| batches of 2 MiB; of **1 MiB** | 377; 401 |
| batches that grow from 256 KiB | 348 |
| `--threads 2`; `4`; `3` with batches of 1 MiB | 333; 328; 364 |
| a sender's window of 8 MB; no sleeps; huge pages | 325; 340; 334 |

Threads did not help. On the busy machine, under half of the node's time was `sendmsg`, and two fifths of that was waking the receivers.

After the changes, single warm runs took 1.09 times the wire limit on `rack`, 1.18 on `wide` and 1.51 on `swarm`, against 1.09, 1.27 and 1.62 before. On this idle machine, `plasmid bench calls --runs 3` gave 58 ms for the remote `get_many` that had taken 90 ms on the busy one, with no change.

## The third attempt: huge pages for the heap
`crumbs` stood at 7.6 s on the EPYC. These runs are from an idle 32-core Xeon virtual machine, where the same code (906410b) took 13.2, 11.1 and 12.2 s. *Small* is `plasmid bench job --profile crumbs --mode cold --nodes 420 --scale 0.7`.
Except in the last table, runs were ended before their check of the bytes, and constants were set from the environment in a throwaway build.

A full run opens 182,000 connections, and sends 6.2 to 6.6 million TCP segments with data and 5.2 to 5.6 million without. It switches context 650,000 times, so a wakeup handles about ten frames. The machine's busy time divides as follows:

| `sendmsg` | `recvmsg` | `epoll_wait` | Timers | `connect` | The node's own code and libc | Workers |
|---|---|---|---|---|---|---|
| 28% | 11% | 8% | 3% | 1.4% | 31% | 10% |

Our own largest function has 1%, and nearly every sample is a first touch. Chasing pointers through 1 GB took 780 and 1,000 ns a step in small pages, and 400 and 360 in huge ones.

A producer's node runs or waits for a core during nine tenths of its scatters (0.87 and 8.1 s, of 9.1), and readers use whatever is left. Thin gathers are not much to win here: with `--gather once` the job took 10.3 s.
With `--timeout 100s`, which has no pings and no reports, it took 10.0 s. The run before those took 11.1 s. `SCHED_BATCH` gave 13.2 s, against 13.2.

| Small | Seconds | Segments with data, millions |
|---|---|---|
| as it is | 4.08 | 2.08 |
| three exchanges at a time for a reader of slow peers, and senders' windows of 2 MiB | 4.27 | 2.20 |
| sleeps twice as long, and senders' windows of 4 MiB | 4.25 | 2.05 |

In the next table, the nodes of one run had different builds.

| CPU ms of a task's node (of which in user space) | Small | Small, again | Full |
|---|---|---|---|
| as it was | 241 (98) | 231 (89) | 438 (168) |
| link-time optimization | 243 (95) | | |
| 10 MiB of heap committed at the start, in small pages | 242 (101) | | |
| 2, 4 and 10 MiB committed at the start, in huge pages | 232, 223, 221 (84, 84, 82) | 212 (72) for 4 | |
| **huge pages from when the node is busy** | | 228 (73) | 435 (143) |

Huge pages take a sixth off the node's own code. Committing them at the start would gain 8% in all, but an idle node would hold 4 MiB more, which its tests forbid. Taking them once the node is busy gained only 1 to 2%, because this machine's host
reclaims free huge pages: a first touch cost up to 8 ms, against 0.35 for a page that it had left. We kept the change for machines with no such host, and never measured on one.

An acknowledgement that waited two ticks would ride on another frame about one time in three. To wait longer, a sender would have to stop watching that peer.

These are interleaved runs of `plasmid bench job --profile crumbs --mode cold --runs 1 --seed 1`, with many other changes between the commits. **No gain shows.**

| | 906410b | 6b074dc |
|---|---|---|
| Seconds | 12.66, 12.66, 11.56 | 11.64, 12.47, 12.73 |
| CPU s | 399, 400, 364 | 367, 393, 398 |
