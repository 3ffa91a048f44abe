# A reader dials more connections to a fast holder, and depends on none of them

2027-01-08, built in af8df152. **Stands.** It fills a cloud's link between two nodes. The goals at 100 Gbit/s and beyond are missed.
[Later work](fast-links.md) raised the threshold to 2.7 and then 4.2 Gbit/s, and gave stripes longer frames.

## The problem
A pair of nodes had one connection. Clouds cap a connection at about 5 Gbit/s, so 3 GB took 5.1 times the [wire limit](README.md#terms) on a link of 25.
Without a cap, one core reads the socket: two nodes moved 36 Gbit/s, where six bare TCP streams that hash each block moved 163, and 70 with AES-GCM.

## The options
Only the rows in bold were built.

| Who spreads the payload | Verdict |
|---|---|
| The link cuts its byte stream among connections | A frame's head says where its payload belongs, so each reading thread would wait for the one before. Any broken connection resets all grants, offers and subscriptions |
| The holder picks a connection for each piece | Pieces need the numbers of their grants, and after a break the two ends must agree on which were lost |
| **The reader sends each grant on one connection, a *stripe*, and its piece and `Ack` follow it there** | Each connection is the old protocol over again, and the simulator's audit of grants and budget needed no change |

| How many | Verdict |
|---|---|
| Add one, and keep it if the rate rose | Trials of [threads](io-threads.md) took longer than the job |
| **Two at 1.7 Gbit/s, and one more for each multiple, up to eight** | A capped connection carries more than that, so the count grows until something else binds. It takes two samples of 8 MiB, or about 20 ms. A pair that one connection would serve gets a few that it does not need |

| When one fails | Verdict |
|---|---|
| Reset the usual link too | A path that breaks only extra connections would undo a swarm again and again |
| **Close all stripes, and repeat their open grants on the usual link** | Fetches, pushes and the failure detector go on seeing one connection. The next try waits 50 ms, doubling up to `--timeout` |

Four things had relied on one order of bytes. A block that is granted before its root has landed follows the root's stripe. A `Referral` goes on its grant's stripe.
After a bad checksum, grants follow the `Audit` on the usual link. And the holder confirms a new stripe on the usual link, since a dial may reach a second node with the same name.

### What each change gained
These are single runs of `plasmid bench links` on an idle 32-core EPYC virtual machine, with Debian 12's OpenSSL 3.0, in Gbit/s. **Runs of one build differ by about 10%,** so only larger
differences count. `broadcast` is 3 GB to three nodes at 100 Gbit/s, where the limit is 300. The variants were constants behind environment variables, in two races, and were not kept.

| First race | `pair` | `pair --encrypt` | `broadcast` |
|---|--:|--:|--:|
| One connection (from the second race) | 36 | 11 | |
| **Stripes** | 86 | 34 | 103 |
| **and a swarm's slack of 3 ms instead of 0.5** | | | 131 |
| **Stripes, and a window of up to 16 MiB instead of 8** | 90 | 37 | 108 |
| Both, and six threads from the start | 93 | 36 | 124 |
| Both, and eight threads | 95 | 44 | 121 |
| Both, and threads reviewed every 3 ms instead of 10 | 96 | | 112 |
| Both, and at most six stripes | 104 | 38 | 117 |
| **Both, and runs of 700 KiB on a stripe instead of 256** | 112 | 37 | 119 |

| Second race, each change alone | `pair` | Its CPU s/GB | `pair --encrypt` |
|---|--:|--:|--:|
| Stripes | 79 | 0.69 | 34 |
| **A frame is sent without taking the lock between its pieces** | 99 | 0.59 | 34 |
| **`SO_RCVLOWAT` until a stripe's frame has come** | 88 | 0.68 | 33 |
| **Runs of 700 KiB** | 85 | 0.66 | 33 |
| The lock spins on a read | 92 | 0.64 | 34 |
| Only a stripe's own thread writes to it | 87 | 0.68 | 33 |
| The first four together | 94 | 0.61 | 34 |
| and frames of 700 KiB | 105 | 0.57 | 35 |
| and the window of 16 MiB | 122 | 0.51 | 40 |
| and eight threads | 114 | 0.54 | 38 |

The bold rows are in 96fd54af and 533f5181. Longer frames were left out, since a message on the usual link waits behind a whole frame.

## The decision
| 3 GB | Before | In the races | Goal |
|---|--:|--:|--:|
| Two nodes at 25 Gbit/s, and 5 for a connection, over the wire limit | 5.1 | 1.05 to 1.09 | 1.15 |
| To three nodes at 100 Gbit/s, likewise | 3.4 | 2.3 to 2.5 | 1.4 |
| Two uncapped nodes, as a share of six bare streams | 0.22 | 0.55 to 0.75 | 0.8 |
| The same, encrypted | 0.16 | 0.5 to 0.6 | 0.8 |

What bounds the rest:
- **The pair** spends 0.5 to 0.7 CPU s/GB, against 0.40 on one connection and 0.39 for bare streams, and its twelve threads are busy for about two thirds of the time. With five threads a node, the kernel has 72% of the reader's
  samples and 82% of the holder's. Wakeups and task switches are about 15% and 12%. Our own code, with its waits for the lock, is 16% and 13%.
- **With TLS** on one thread a node, the cipher is 43% of the samples and the kernel 31%. Copies into and out of OpenSSL's buffers are 9 to 14%. Bare streams encrypt whole blocks between the store and one buffer, which `SSL_write` cannot.
- **The broadcast** did not respond to the window or to threads. It takes 0.9 to 1.1 CPU s/GB on capped virtual links, so 1.4 would need about 26 busy cores, and the four nodes have 24 threads. It was not profiled.

What it costs:
- Above 28 Gbit/s a window may take half of its direction's budget, so two peers that stall at that rate can fill it, where it took four.
- A stalled stripe holds up its pair for a second, or a fifth of `--timeout` if that is less.
- On too few cores, stripes only add work. Two encrypting nodes that shared three busy cores moved 11 Gbit/s with them and 13 without, at 0.78 and 0.61 CPU s/GB (OpenSSL 3.5, one run each).

These checks also ran on three busy cores, with stripes switched off and on in one build:

| `plasmid bench` | One connection | Stripes |
|---|---|---|
| `incast --others 100`, `push-in`: private memory and socket queues, MiB | 10.8 | 11.2 |
| `queue --rate 12Gbit`: four destinations' shares, % of the mean | 99.1 to 102.1 | 98.7 to 102.6 |
| The same: pushes out of order | 0 | 0 |
| The same: time beside a frozen destination, over the time alone | 1.02, 1.04, 1.01, 1.04, 1.00, 1.06 | 1.53, 0.98, 1.08, 0.99, 1.03, 1.04 |

We did not find the cause of the 1.53. **Not measured:** a small get's p99 beside stripes, and `wide`, `swarm` and `crumbs`, whose pairs are too slow or move too little to open any.

Stripes alone do not bring the main job to its goals. In single runs on the idle machine, `dense` took 1.91 times its limit cold, and 1.63 warm with a small index. Cold, the index was everywhere at 1.31 s,
near the limit of 1.26 s, but the scatters ended only at 2.11 s. Encrypted `rack` took 1.84 with OpenSSL 3.0, at 2.97 CPU s/GB, which is all of the 32 cores.

## Wrong guesses
- **That the stripe which owes least should always go next.** A few pieces then travel side by side, and all land late and together. In the simulator, whose stripes open at any rate, destinations of pushes then
  missed their equal shares (promise 5b) in 2 of 1,500 seeds of `--kind unfair-tcp`, against none of 4,000 before. Counting overdue pieces for each connection left 2 of 2,000, and filling one stripe before the next did not cure it.
  Keeping pushes whose pieces take over 20 ms on the usual link left [1 of 4,000](bugs/pushes-stripes-skew-shares.md).
- **That the budget was all that a closed stripe had to give back.** Its pieces also counted in the sender's `QueueLimit`. Nine of the first 2,190 seeds hung or leaked.
- **That the window was what held the uncapped pair back.** Alone, twice the window gained 5%.

## A test of leaks that measured a peak
`test_twenty_jobs_leave_nothing_behind` failed once in about seven runs of the suite: a node's heap was 3.7 MB larger just after the twentieth job than just after the third, and the limit was 3 MiB. It did not recur in 76 runs.
The likely cause, which is not shown, is that a job's peak now depends on the stripes and threads that it happens to get. The test now waits until the nodes are idle, and allows all twenty jobs 2 MiB over a fresh node.
A review found that stricter for leaks. It no longer bounds what a node that is never idle holds.

## Bytes that may have been sent twice
On a crowded machine, `test_every_payload_byte_goes_straight_between_store_and_socket` once saw 422,400 more bytes leave the sender than land. It did not recur in 90 runs, so the cause is inferred.
A sender that waited 150 ms for a core looked like a stalled stripe, and stripes that had become slow were closed with pieces under way. Both repeat grants. Since e273568e a stripe may be silent for a second,
and a slow one delivers what it owes before it closes.
