# With the defaults, a swarm gets two seeders and more slack, and a node fewer threads

2027-01-10. **Stands.** [Fast links](fast-links.md) has the earlier work, in clear text. [The rule for threads has since changed](dense-with-spread-copies.md), and the second copies did stay on the producer.

## The problem
Encrypted and in a job with two copies, `dense` took 3.18 s cold and 2.35 s warm, against [wire limits](README.md#terms) of 1.37 and 0.96. We sampled each link's bytes and each node's CPU time every 0.1 s, and ran `perf` for the length of the clock.
All figures are single runs on 32 idle cores of a Zen 3, which has VAES but no AVX-512. Runs of one variant differ by about 0.12 s. In the races one worker of each node compared the index, and all compared their arguments.

### The roofline
Cold, 19 GB cross the links. The goal of 1.3 times the limit allows 1.78 s, or 57 CPU s if all 32 cores were always busy. No run kept more than 26 busy, so the real allowance is about 46.

| `dense` cold | Seconds | The nodes' CPU s | What bounds it |
|---|--:|--:|---|
| TLS, and second copies that the producer's node orders | 3.18, 3.19, 3.21 | 62 | The cipher has 18 CPU s, and copies around it 6 |
| The same in clear text | 2.27 | 35 | Second copies start only when a call's first are all stored |
| [Noise](encryption.md), and homes that forward | 2.18, 1.93 | 40 | The swarm's window: tasks' links carried 16 to 18 Gbit/s, with 8 cores idle |

Of the five task nodes' 31.5 CPU s in the last row, the cipher has 7.1, the virtual network 6.5, the kernel's copies 5.0, other system calls 4.3, spinning for the lock 2.1 and checksums 1.2. Decisions have about 3.

### The lock
| In a cold run of 2 s | Held, s | Waited for, s | Rounds | Held for each, µs |
|---|--:|--:|--:|--:|
| The driver's node, on six threads | 0.54 | 0.6 | 11,000 | 49 |
| A task's node, on six | 0.88 | 2.3 | 11,000 | 80 |
| The same on four | 0.69 | 0.9 | 7,000 | 99 |
| The producers' node, on six | 1.09 | 4.3 | 5,000 | 218 |
| The same on four | 0.89 | 1.8 | 4,000 | 223 |

So the lock is held about half of the time, and further threads mostly wait for it. **We did not shard the `Core`:** the producers' node still fills 25 Gbit/s, and fewer threads saved more than sharding could have.
Its lock would not allow much over 50 Gbit/s of arguments. Up to a sixth of that node's hold is writing to workers' sockets, which could be done without the lock.

## The options
| `dense` cold | Seconds | The last index, and the last scatter, s | The nodes' CPU s |
|---|--:|---|--:|
| A swarm's slack is 1 ms, as it was | 2.18, 1.93, 1.96 | 1.96, 1.59 | 40 |
| 1.5 ms, and a sender's 7 | 1.89 | 1.89, 1.80 | 41 |
| 2 ms, and a sender's 7 | 1.98 | 1.60, 1.96 | 41 |
| 3 ms | 2.01, 2.15, 1.96 | 1.37, 1.91 | 41 |
| 3 ms, and at most four threads | 1.77 | 1.71, 1.69 | 36 |
| **2 ms,** a sender's 7, and at most four threads | 1.78 | 1.78, 1.59 | 35 |
| That, and the lock spins 200 times instead of 2,000 | 1.98 | 1.98, 1.90 | 35 |
| 3 ms, and `SO_RCVLOWAT` on the usual link | 2.03 | 1.38, 1.95 | 41 |
| 3 ms, and links that have only messages are written first | 2.03 | 1.34, 1.95 | 41 |
| 3 ms, and stripes from 2.1 Gbit/s | 2.06 | 1.56, 2.04 | 41 |
| 2 ms, a sender's 10 and a receiver's 14 | 1.96 | 1.66, 1.93 | 41 |

More slack only moves time from the index to the arguments, since both share the tasks' links and the cores. Fewer threads are what saves CPU time. `rack --scale 0.5` agrees: 1.70 s and 44 CPU s on two threads, against 1.90 and 50.
Starting all threads at once gained nothing in `dense`. Neither did keeping the lock for reads that a decrypted record already holds, though that takes the lock a sixth less often.

An uncapped pair wants the opposite: 104 Gbit/s on up to six threads, 130 on up to 14, and 120 with four times the budget too. Encrypted it went from 66 to 74, for a fifth more CPU time.

Late in several runs the driver's link was full, and one task's node finished 0.2 s after the others. The node with the index's second copy sent none of it.

## The decision
- A node has a thread for each 0.8 cores that it spends moving bytes, where it had one for each 0.5. The second thread starts as before. A spare thread ends after 50 ms, so a burst no longer sets the number.
- Only above 28 Gbit/s in one direction does it start all at once, and then up to nine.
- Above 12 Gbit/s a swarm has 2 ms of slack.
- The few readers that have a slot at an object's holder also subscribe at its second holder, unless they are alone. That one shows its blocks from the middle on.
- [Scatters take turns](scatter-turns.md).

What it costs: on a fast link, a small read may queue behind 1 ms more of a swarm. A second holder in another rack sends some blocks over its uplink. Neither was measured.

## The result: both goals are missed
These alternated on another Zen 3, with a new seed, and every worker compared every byte. Version 2.1's runs had more steal time.

| | 75cb22ab, s | f325b8f0, s | Over the limit | Goal | All cores' CPU s |
|---|---|---|--:|--:|---|
| Cold | 3.26, 4.38, 3.00 | 1.95, 2.04, 1.97 | 1.43 | 1.3 | 65 and 38 |
| Warm | 2.57, 2.10, 1.98 | 1.52, 1.36, 1.56 | 1.57 | 1.35 | 30 and 16 |

Nearly all of that gain is from Noise and forwarding. Each change below was turned off for one run:

| Without | Seconds | What it shows |
|---|--:|---|
| The second seeder, cold | 2.03 | The last index came at 1.83 s instead of 1.40 to 1.48. The scatters end last either way |
| Busier threads, cold | 1.96 | 43 CPU s instead of 38, and the same time |
| Sparing the producers' node in gathers, warm | 1.86 | That is worth about 0.35 s |

**The producers' link now bounds both.** For the first 0.5 s of a warm run it carried 8 to 20 Gbit/s. Its sender's window was full at 3 to 8 MB, while 30 MB of grants waited and the lock was held a third of the time.
So a piece's round trip is about as long as the slack, and the window hardly grows. A window that starts from the link's rate is the next thing to try.
The bytes on the links also suggest that nearly every second copy stayed on the producers' node, which has it staged. The wire limit assumes that they are spread. In a scatter on seven roomy nodes outside the benchmark, the producer had a seventh of all copies. The benchmark itself has not been checked.

## Wrong guesses
- **That six threads were too few for encryption.** Ten, with four times the budget, took 3.31 s instead of 3.19.
- **That twice a sender's slack would free the scatters.** It changed nothing, though that window is what they wait for.
- **That a machine with no other work is quiet.** One whole race was lost because its host withheld most of its cores. Runs took 3 to 12 s, and only the steal time showed why.
