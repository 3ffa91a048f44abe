# Small objects, again: what `crumbs` spends, and what helped

[The first attempt](small-objects.md) left `crumbs` at 8 s, a driver's scatter at 245,000 objects a second, and a remote `get_many` at 90 ms.
Figures here are from an otherwise idle machine with 32 cores (AMD EPYC), and are single runs unless several are given. On 14 cores
of a busy one the same code took from 76 to 87 CPU seconds for a half-sized `crumbs`, which hides any gain that we found.

## Where the time goes
`perf` on 400 nodes and 14 busy cores gave this, of 157 CPU seconds. No function has over 5%. Most are first touches of a connection's memory.

| `sendmsg` | `recvmsg` | `epoll_wait` | Timers | Calls that open connections, and signatures | The node's own code and libc | Workers, with the benchmark's pipes |
|---|---|---|---|---|---|---|
| 42 | 15 | 12 | 6 | 7 | 47 | 15 |

So handshakes are not the cost, which had been one guess. A count of frames at full size, by what they carry:

| Thousands | Grants | Pieces | Acks | Offers | Reports and answers | Pings | All | Seconds | CPU s |
|---|---|---|---|---|---|---|---|---|---|
| before the change below | 1,669 | 1,607 | 1,308 | 304 | 383 | 73 | 5,854 | 7.43 | 219 |
| `--gather once` | 616 | 608 | 291 | 312 | 229 | 49 | 2,553 | 5.40 | 171 |

Scatters alone take 3 s. Beside gathers they take 7, and the longer they take, the more and the thinner the gathers are: twenty a
task. A reader's window held 80 objects, so it asked 50 peers at once, while a producer's held the objects for 15. The readers had
most of the machine, and spent it on asking.

## What was tried
| `plasmid bench job --profile crumbs --mode cold` | Seconds | CPU s | Frames, millions | Kept |
|---|---|---|---|---|
| as it was (75619e9) | 8.06, 7.56, 7.56 | 239, 223, 222 | | |
| no buffers kept for an idle peer, and neighbouring numbers hashed together | 7.43, 7.64 | 219, 225 | 5.9 | no |
| and huge pages for the heap | 7.46 | 222 | 5.8 | no |
| or prefetching the links that are ready | 7.59 | 224 | 5.9 | no |
| or no rests at all | 7.86 | 250 | 5.9 | no |
| **an exchange of small reads takes 64 KiB of the window** | 7.00 | 206 | 4.8 | yes |
| and huge pages and prefetching | 7.04 | 207 | 4.8 | no |
| or senders' windows of 4 MB | 7.02 | 223 | 5.3 | no |
| 128 KiB, windows of 8 MB and batches of 30 MB | 7.27 | 232 | 5.4 | no |
| 256 KiB, four exchanges at least, and windows of 4 MB | 7.15 | 228 | 4.9 | no |
| 64 KiB, and **batches of 1 MiB** | 6.61 | 207 | 4.9 | yes |

The wrong guess was that a profile full of cache misses would yield to better use of the cache. Rows two to four are that guess.
All later rows were run with row two's changes in place.

A second series, all with batches of 1 MiB, met a busy host, where most runs took 10 to 14 s. Only its counts can be compared.

| Frames, millions | Pushers rest | **They do not** |
|---|---|---|
| an exchange costs nothing | 6.5 | 6.2 |
| 32 KiB | 6.1 | |
| 64 KiB | 6.1 | 5.7 |
| 128 KiB, six at least | 5.8 | 5.6 |
| in a calmer minute: 64 KiB | 5.1 (7.34 s) | 4.8 (6.79 s, batches of 512 KiB) |
| 256 KiB, three at least | | 4.6 (7.89 s: a ping for every third exchange) |
| 64 KiB, batches of 512 KiB | 5.8 | |
| 64 KiB, senders' windows of 1 MB; of 2 MB | | 5.5; 6.0 |
| 64 KiB, and receivers of fast senders rest too: calm; with windows of 2 MB | 5.0 (6.96 s); 5.9 | |
| the same without the 64 KiB, and with windows of 4 MB | 7.1 | |

An exchange costs its 64 KiB only while pieces usually take over 3 ms. Otherwise a reader of prompt peers would ask twelve at a
time until it had measured its rate, which a short gather never does. That condition came after these two series.

## One driver's scatter
| `plasmid bench objects --cases scatter --scale 0.25` | Thousands a second |
|---|---|
| as it was, with batches of 4 MiB | 341, 299, 340; with row two above, 339, 351 |
| batches of 2 MiB; of **1 MiB** | 377; 401 |
| batches that grow from 256 KiB | 348 |
| `--threads 2`; `4`; `3` with batches of 1 MiB | 333; 328; 364 |
| a sender's window of 8 MB; no rests; huge pages | 325; 340; 334 |

Threads do not help. On the busy machine, under half of the node's time was `sendmsg`, and two fifths of that
was waking the receivers.

## The result
Three runs each, in turn, of a844a6d and of the changes above as they were on top of 3592786. Other changes lie between the two.

| | Before | After | Goal |
|---|---|---|---|
| `plasmid bench job --profile crumbs --mode cold --runs 1 --seed 1`, s | 8.93, 7.86, 8.35 | 7.50, 7.13, 7.82 | 6 |
| its CPU s | 272, 233, 252 | 236, 226, 246 | |
| `plasmid bench objects --cases scatter`, thousands a second | 292, 313, 310 | 321, 316, 312 | 500 |

Both goals are still missed, and neither of the best single runs came back. The scatter's gain is within the noise; its smaller batches
stay because they were part of what `crumbs` was measured with. Once each, after: `rack` warm 1.09 times the wire limit, `wide` warm 1.18
and `swarm` warm 1.51, where [the published figures](../docs/performance.md) were 1.09, 1.27 and 1.62.

Two earlier misses were the busy machine's. Here `plasmid bench calls --runs 3` gave 58 ms for the remote `get_many`, and the longest
call with 16 million objects took 13 ms. Nothing was changed for either.

## Not built
- **Payload with the offer.** It would halve a scatter's frames and wakings. But each of a thousand senders would need credit that
  stands while it is idle, and together that is more than the budget.
- **No Ack for small pieces.** A fifth of the frames are Acks. But pins and the budget must come back, so a timer has to send
  those that no other message takes along, and here we reckon that is over half.
- **A sweep in steps.** News of a holder must reach each record before anything else touches it. An owner therefore still visits
  all its records in one go when a holder fails or restarts. A census no longer does. The rest of the sweep
  [now goes in steps](sweep.md).
