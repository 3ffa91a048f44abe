# Extra threads own whole links, and start only on fast links

2027-01-04, revisited on 2027-01-05. **Stands,** but since 2027-01-08 [their number follows their work](#how-many). Three earlier designs were built and removed.

## The problem
A node was held to one core. On `rack`, its one thread used about as much CPU time as the job took, and reading from four fast peers went no faster than from one.

## The options
### How to divide the work
| Design | Verdict |
|---|---|
| A second thread is lent every frame of 200 KiB or more to send | Built in 4839297, removed in 3ac1282. It cost 40 to 50% more CPU time, and gained nothing |
| Threads move bytes, with queues to and from one that decides | Not built: two wakeups for each block, at 20 µs or more each in a virtual machine |
| Fork and join over the links that are ready | Not built: a wakeup and a barrier in every round |
| **Each thread polls some links, and threads take turns at deciding, under one lock** | Built in 15a38fc |
| Two more threads are lent the frames of a wide scatter | Built, and [removed](removals.md) in 6ef86f9. One driver's scatter was 1.8 times as fast, but only with idle cores |

The send thread looked easy, because sent pages stay pinned and need no fence. These are single cold runs of `plasmid bench job --profile rack` on an idle 32-core virtual machine,
against the [wire limit](README.md#terms):

| Links | Variant | Time / wire limit | CPU s |
|---|---|---|---|
| 10 Gbit/s | one thread | 1.16, 1.24 | 49, 52 |
| | one thread, twice the window | 1.21 | 52 |
| | one thread, `SO_RCVLOWAT` | 1.17 | 49 |
| | send thread | 1.14 | 68 |
| | send thread, twice the window | 1.18 | 70 |
| | send thread, `SO_RCVLOWAT` | 1.19 | 62 |
| 25 Gbit/s | one thread | 1.95 | 33 |
| | send thread | 2.00 | 50 |

Threads that own links did gain. At 96653c9, reading from several peers rose from 47.9 to 70.3 Gbit/s, and sending to several from 62.1 to 94.3. [The runs](runs/io-threads.md) have the rest.

### When to start them
The first rule added a thread when one reached 95% of a core. At 10 Gbit/s that bought 6% for 50% more CPU time. So from 049cf9a each new thread had a trial of 50 ms, and stayed only if the node moved
a quarter of a thread's worth more. But at 40 Gbit/s the main job lasts about a second, and was over before the node had its threads.

The figures are the time over the wire limit for `plasmid bench job --profile rack --nodes 8 --rate 40Gbit --mode cold --runs 1`, in four interleaved rounds on a 32-core Xeon virtual machine.
Other work used some of its cores: fewest in round 3, and most in round 4.

| Rule | Round 1 | 2 | 3 | 4 | The nodes' CPU s in round 3 |
|---|---|---|---|---|---|
| One thread | 2.21 | 2.11 | 2.08 | 2.35 | 8.7 |
| One more at a time, each on trial (41f7ff7) | 2.39 | 1.88 | 1.87 | 2.08 | 10.0 |
| Six threads from the start (`--threads 6`) | 1.56 | 1.33 | 1.29 | 1.84 | 16.9 |
| **Six threads once the node moves 2.7 GB/s** (19564d3) | 1.61 | 1.50 | 1.34 | 2.25 | 17.3 |

The trials' row predates the redesign of failure handling, and the others follow it. On the older code, four threads gave 1.54, 1.46 and 1.41 where trials gave 1.81 and 2.11, and bare TCP took 1.47 in one run.
At a load average above 30, threads gained little or nothing, and bare TCP was far ahead: 1.14 to 1.44, against 1.90 to 2.88.

Threads from the start are quickest. But a node with extra threads does not spin for [small calls](small-calls.md), and 1,000 idle nodes would have 6,000 threads.

## The decision
A node starts threads on half of its cores, up to six, once it has moved 2.7 GB/s over several links for 10 ms. That is a little more than 10 Gbit/s each way, so slower links never start any.
The threads end after a second below that rate. The 126 lines of the trials are gone.

The lock is dropped around each send, and around each `recvmsg` with its hashing. The one new danger is a grant that is revoked while its bytes are being written, so revoking waits for that read, which cannot block.

What it costs:
- At 40 Gbit/s, 70% more CPU time.
- A processor on which one thread cannot reach 2.7 GB/s needs `--threads`.
- One socket is still read by one core. On a Xeon that held a single pair to 44 to 60% of iperf3's rate.

Slower links did not change. In three rounds interleaved with c6586bb, `wide` on 600 nodes took 1.19, 1.15 and 1.09 times its limit, against 1.16, 1.14 and 1.13. Its nodes used a fifth more
CPU time, because they [no longer sleep](swarm-cost.md). `rack` at 10 Gbit/s took 1.08, 1.07 and 1.06, against 1.07 each time.

## How many
A rate alone was the wrong test. Encryption and small pieces fill a core far below it, and a second rule, for a full core, gave six threads to every node of `rack`, and to nodes that were busy only with decisions.
Now a node adds a thread for each half core that it spends outside the lock, moving bytes, provided that it also uses three quarters of a core for each. Above 4 GB/s it starts all at once, and below 0.4 GB/s none.
[The figures](fast-links.md) are with those of the main job.

## Wrong guesses
- **That one busy thread was what limited `rack`.** At 25 Gbit/s neither design gained anything that we could show. The 18 nodes copy 23 to 24 GB/s between them, which we take for the machine's memory bandwidth, without proof.
  Our other guess, also unchecked, was that receiving is the half that binds.
- **That a trial could be judged at once.** A new thread spent its first 20 ms on the core of the thread that it was to help. A failed trial of a third thread also barred the second.
- **That 1 GB/s was a good threshold.** It started threads on links of 10 Gbit/s, and 18 nodes on one busy machine were slower in each of three rounds: 2.43, 2.14 and 2.63 times the limit, against 1.62, 1.78 and 2.25.
- **That more threads would win producers a larger share of a full machine.** On `crumbs` with 420 nodes, the scatter's send threads cost 3%: 4.86 and 4.87 s, interleaved with 4.72 and 4.72.
- **That the simulator would catch a missing wait for a revoked read.** It missed that planted bug in 5,000 seeds, because the memory is seldom reused so soon. It now checks each read's destination directly.
