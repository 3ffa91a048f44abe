# A swarm saves CPU time by sending fewer packets, and nodes do not sleep between rounds

2027-01-04, revisited twice on 2027-01-05. **Stands.** Sleeping was built, restricted, and then [removed](removals.md).

## The problem
The first version ran `wide` cold at 1.50 times the [wire limit](README.md#terms), and its nodes used 287 CPU seconds. On 48 nodes the same code gave 1.11, so the limit was 600 nodes on 32 cores.
`perf` put 80% of a node's time in the kernel, spread over packets, timers and wakeups, and under 3% in hashing.

## The options
The figures are single runs of `plasmid bench job --mode cold --runs 1 --seed 1`. [The runs](runs/swarm-cost.md) have every variant, with the machines and their noise.

### Fewer packets
A capture on one node showed 11 packets leaving for each block. A `Have` is the message that announces a block to a neighbour.

| Change | Packets a block | Nodes' CPU s, 48 nodes | Kept |
|---|---|---|---|
| none | 11 | 22.7 | |
| a Have waits for the next frame, while pieces are in flight with that peer | 4.3 | 17.5 | yes |
| blocks of 60 KiB, since 64 KiB and a head overflow the kernel's largest packet by 3 KB | 3.6 to 5.1 | not measured | yes |
| also hold a Have for idle neighbours, on a timer | 3.6 | not measured | no |

The third row ranges from a busy swarm to one that waits for its source, when every `Have` goes alone. The timer fixes the latter, but gained nothing at full size.

A task's 64 arguments also come from about 54 owners, and reporting to each often needs a new connection. Holding such reports for 0.15 timeouts took `swarm` warm from 1.92 to 1.74 times the limit, and from 57 to 49 CPU s.

### Fewer wakeups
The clue was that 180 nodes with idle cores spent more CPU time than 240 on a saturated machine (57 s against 37 s). A node at 100 Mbit/s woke some 450 times a second, for one event each,
though each block was queueing for 50 ms anyway. So we made nodes sleep between rounds of their event loop, to batch events.

| Design | With hundreds of nodes on one machine | With cores to spare |
|---|---|---|
| Never sleep | `wide`: 1.28 times the limit, and 239 CPU s in the nodes | 30 real machines: **1.16** |
| Sleep on any slow, busy link, for up to 10 ms and later 20 ms | `wide` with a fixed 10 ms: 1.24, and 160 CPU s | 30 real machines: **1.36** |
| Sleep only while the kernel reports that the node waits for a core, and keep twice as much in flight (92e9630) | Eight jobs: 1.24, against 1.46 for the row above. But `wide` was about 3% slower | 30 nodes on 32 cores: 1.06, against 1.13 for the row above. 30 real machines: 1.20 to 1.26, against 1.16 to 1.18 with no sleep |

## The decision
Announcements ride on other frames, blocks are multiples of 60 KiB, and reports to many owners are held back. **Nodes never sleep** (7e7ef53), because the cluster that Plasmid is for gives each node a machine.

The cost falls on our own benchmarks, which crowd one machine. On 600 nodes `wide` takes a fifth more CPU time. `swarm` became [14% slower](runs/2027-01-05.md), in a period that also includes the new failure detector.

`swarm` has two phases. For the first 3.7 s, the cores are full of some 130,000 new connections for the arguments, and the index gets 30% of the way. After that the index moves at 90% of the link's rate, and cannot make up the loss.
By our count a quarter of those connections carry only a report to an owner. Sending reports through the object's home would avoid them, but would put a third party in every lease, and was not built.

## Wrong guesses
- **That tuning with a thousand nodes on one machine carries over to real machines.** A node with its own machine gains nothing by sleeping, and lost up to 20 ms at each end of every round trip.
  One machine could have shown us this: 30 nodes at 200 Mbit/s on two cores took 1.23 times the limit with sleeps, and 1.13 without.
- **That CPU time would fall with the packets.** A third as many packets saved under a fifth of it. Larger blocks save CPU time, and lose as much in a slower start and end.
- **That a long wait means a slow link.** In `plasmid bench incast --inflight 16MiB --cases pull-out`, each of 300 receivers waited long for its turn and so slept, while the sender's 2 MiB window stood idle for their acknowledgements.
  The case took 5.4 s, and later 8 to 9 s, where the others took 2. Not sleeping after a lull did not help. A sender of over 250 MB/s then told its receivers not to sleep: 2.2 and 2.5 s, interleaved with 4.0 and 3.2 s. With no sleeps at all it took 1.6 and 1.8 s.
- **That each node should size its extra window by its own need.** On two cores the median task of thirty ended at 4.8 s, and the last at 5.2 to 6.3 s. We think that a node with a smaller window than its neighbours gets
  less than its share of their links, and never catches up.
- **That the source holds the swarm back.** With three times as many blocks announced at once and twice the window, its last new block left 0.4 s sooner. The median task took as long as before: 5.45 s against 5.44.
- **That a shorter TCP handshake would help.** `TCP_DEFER_ACCEPT`, with `TCP_QUICKACK` off, saves four packets. `swarm` warm took 1.92 with it and 1.91 without, and `crumbs` 5.79 s both ways.
