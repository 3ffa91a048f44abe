# Objects that are read together share one swarm

2027-01-05, built in 56ad80a. **Stands.** The referrals of 2027-01-04 remain beside it, and were [repaired](#popular-objects-in-lists-that-all-differ) on 2027-01-08.

## The problem
The time of a broadcast depended on how its bytes were cut up. When 23 nodes read the same 480 MB from one holder, one large object took little more than the
[wire limit](README.md#terms), and objects of 30 KB took 15 times as long. A small object had no swarm, so the holder sent nearly every copy itself.

## The options
| Option | Result |
|---|---|
| Referrals: a swamped holder sends a reader to the last node that it served | Built first: the "before" column. Readers of one list ask for each object at the same moment, before anyone has it to pass on |
| A swarm for every object | Not built. Subscribing takes several messages for each neighbour, which is more than a 10 KB object costs |
| A tree of referrals for each object | Not built. The holder would still answer one request for each object and reader: 1.1 million for 23 readers of 10 KB objects |
| **One swarm for a gather, over the blocks of all its objects** | Built: the "after" column |

The figures are the time over the wire limit for `plasmid bench gather`. The runs were not interleaved. In [a later series](runs/2027-01-05.md), 10 KB took 1.42 on a disturbed machine.

| Readers | Object size | Before (c6586bb) | After |
|---|---|---|---|
| 23 at 2 Gbit/s | 10 KB | 10.5 | 1.21 |
| | 30 KB | 15.0 | 1.08 |
| | 200 KB | 9.4 | 1.05 |
| | 300 KB | 1.71 | 1.05 |
| | 1 MB | 1.33 | 1.04 |
| 199 at 200 Mbit/s | 30 KB | 11.1 | 1.19 |
| | 300 KB | 3.59 | 1.20 |
| | 2 MB | 1.34 | 1.19 |

## The decision
The objects that one call reads from one holder and owner share a swarm, if they add up to 1 MiB. The swarm's key is a digest of their sorted ids, so readers of the same list meet
without any agreement. An object of 16 MiB or more keeps its own swarm, so that readers of different lists still share it. One class, `Download`, replaced the separate ones for small and large objects.

Readers whose lists only overlap get different keys, so referrals remain for them. The holder at first served every 32nd reader itself. On popular objects that took the holder's share of the bytes from 100% to 5%,
and no reader sent over 1.4%. The price of referrals is connections: at 10 Gbit/s on 14 cores, the run took 4.2 s instead of 1.8 s. On 32 cores it took 1.5 s, where the holder's link alone would need 1.6 s.

Under the fault test's mixed load, gathers of about 1 MB are slower than at c6586bb: a p99 of 1.13 s against 0.79 s.

## Popular objects in lists that all differ
With Zipf's law and a slow link, the holder sent most of the bytes again. Counters showed that readers ignored 16,000 of 67,000 referrals. A swamped holder stalls, a stall starts searches,
and a fetch with a search ignored referrals. So the holder served those itself, and stalled more.

These are single runs of `plasmid bench waits --cases popular --rate 200Mbit`, on ten cores. Each cell has the seconds, and the holder's share of all bytes. One copy of each object would be 8% with 60 readers, and 2.8% with 180.

| Each row adds to the one above | 60 readers | 180 readers |
|---|---|---|
| e183981d | 2.17, 22% (on three cores) | 18.8, 64% |
| A holder is swamped by two of its windows, and then takes an object's first reader as its relay at once | 1.16, 11% | 10.7, 35% |
| A referral ends the search, and is followed (6da062fb) | | 2.24, 5.5% |
| **The holder serves every 64th reader** (4e1d2649) | | 1.95, 4.0% |

In a rival design the holder served nobody twice, and took each new relay from among the readers that it had referred (09f59bde). Those often lacked the object when their own readers came.
With referrals followed, it took 4.94 s and 15% with 32 readers for each relay, and 2.17 s and 5.6% with 64.

The price is that an early reader can become the relay of many objects. With 100 readers at 10 Gbit/s, the holder's share fell from 14% to 7%, but one reader sent 16% where none had sent over 3%. The time stayed at 0.5 s.
Readers of one list lost nothing: 23 of them at 500 Mbit/s took 1.09 and 1.08 times the limit for objects of 10 and 30 KB, against 1.13 and 1.08.

## Wrong guesses
- **That shared swarms had caused that regression,** since lists that differ make swarms of one. They were left as they are.
- **That an object could simply leave the swarm when its holder changed.** A pause of 0.6 s at the holder then dissolved the swarm, and one node served everybody: 24 readers of 200 objects of 100 KB took
  12.7 to 18.6 s instead of 1 s. Our tests missed it, since the bytes were right, and an independent check found it. The swarm now moves to the new holder as a whole, and those cases take 0.98 to 1.32 s.
- **That a shared swarm should take turns, as a large object does.** It queues among small reads, which keep their places, so [it starved](runs/bugs-found.md#a-gather-that-shared-a-swarm-waited-behind-every-later-gather).
