# A broadcast is a swarm in which every node has six neighbours, mostly in its own rack

2027-01-04, revisited on 2027-01-05. **Stands,** with [one known flaw](#what-is-left).

## The problem
If 500 nodes pull an index from one source, they need 500 times as long as one does. So receivers must relay, and the question is to whom.

Before any code, a throwaway program on real TCP compared the shapes, in one or two runs each. With 500 nodes at 100 Mbit/s, two striped trees took 1.02 times the [wire limit](README.md#terms), and a swarm 1.11.
With five nodes at a quarter of the rate, the trees took 4.15 and the swarm 1.20. So we built a swarm, on a random graph.

That swarm took 1.28 times the limit on `wide`, 1.86 on `swarm`, and 2.13 with eight jobs at once. Nodes received at only 88% of their links' rate, even with cores to spare.

## The options
### Which graph
A throwaway model of 150 lines runs 833 receivers of 48 MB in a few seconds. It has token buckets at both ends of each link, our windows, nodes that wake every 10 ms, and arguments as background traffic.
For 200 nodes it gave 1.21 where the real system gave 1.26, so we trusted it to rank designs. One run each:

| Graph, with 12 blocks in flight | Time / wire limit | Frames a block | Time / wire limit, with 1% slow nodes |
|---|---|---|---|
| ours: random introductions, 8 to 16 neighbours | 1.24 | 2.4 | |
| the same, up to 2 or 3 pieces from each neighbour | 1.40, 1.59 | 3.4, 4.2 | |
| 4 neighbours for everyone | 1.16 | 0.6 | |
| **6** | **1.11** | **0.85** | 1.18 |
| 8 | 1.14 | 1.8 | 1.14 |
| 10 | 1.18 | 2.4 | |
| 12 | 1.09 | 1.7 | 1.12 |
| 8 fixed striped trees | 1.13 | 2.5 | 3.90 |

**The uneven graph was at fault.** A node with 16 neighbours is asked for twice what it can send, and their windows fill with grants that wait there. If every node has the same degree, and that degree divides the window,
each link carries the same load both ways. Grants, acknowledgements and announcements then ride on blocks that go the other way. Six neighbours need half the frames of twelve, and on 1,000 nodes frames are the cost.

Capping the degree is not enough: the first arrivals would fill each other's places, and form a chain of cliques. So e4ea134 gives each node a place on three rings. The source tells a newcomer who is next to it,
and those nodes drop whomever the newcomer displaces. These are single cold runs on 32 cores, from when nodes still [slept between rounds](swarm-cost.md):

| Time / wire limit | Random graph | Rings, sleep of 10 ms | Rings, sleep of 20 ms | Nodes' CPU s, at 10 and 20 ms |
|---|---|---|---|---|
| `wide` | 1.28 | 1.19 | 1.16 | 174, 125 |
| `swarm` | 1.86 | 1.41 | 1.38 | 154, 136 |
| `wide --jobs 8` | 2.13 | | 1.47 | -, 199 |
| `wide --slow-links 0.01` | 1.29 | | 1.16 | -, 128 |
| `wide --stagger` | 1.33 | | **1.51** | -, 147 |

### A swarm, or striped trees
We built trees too (f949dc4, removed by e287705). The source planned a tree for each of six stripes, and a node relayed in one and was a leaf in five. A node whose backlog kept growing became a leaf, and one that its
children reported lost was removed. Both designs used the same grants.

    sudo .venv/bin/plasmid bench broadcast --receivers 300 --workers 1 --timeout 2s \
        --faults kill-relays freeze-relays --shapes slow late several uneven

These are three interleaved runs on an idle 32-core machine, with the median in bold. The swarm is 68bf686, which still chose the rarest block from a sample.

| Time / wire limit | Swarm on rings | Striped trees |
|---|---|---|
| even links | 1.15, **1.16**, 1.16 | **1.28**, 1.15, 1.34 |
| 5% of relays killed | 1.15, **1.15**, 1.17 | **1.27**, 1.33, 1.21 |
| 5% frozen | **1.15**, 1.17, 1.14 | 1.39, 1.26, **1.31** |
| 1% slow | 1.19, **1.15**, 1.14 | 1.40, **1.29**, 1.26 |
| late arrivals | 1.44, **1.44**, 1.72 | 4.75, **5.02**, 5.18 |
| eight objects | 1.16, **1.16**, 1.18 | 1.31, **1.31**, 1.32 |
| uneven demand | 1.42, **1.32**, 1.30 | 1.29, **1.26**, 1.22 |

The swarm won six cases of seven. In a tree, time lost at a relay is lost to all below it, and a latecomer that becomes a relay starves children that are ahead of it. More work could have fixed the latter, but a swarm needs no such fix, and no planner.
Trees win when different nodes want each object, since the rings then differ, and a node has up to 24 neighbours for its 12 blocks. Their source also sends less: 1.03 times the object's size, against 1.15.

### How much to ask of each neighbour
On [30 real machines](real-machines.md), the median task took 1.15 times the limit and the last 1.32, though the stragglers' links had room. In the model, a node with two slow neighbours does the same, because it keeps two blocks in flight with each.
The table gives the last healthy node's time over the limit in the model, as the mean of four seeds for 60 nodes and of two for 500. *Behind* means 20 blocks behind the median neighbour.

| Rule | 60 nodes, a tenth at half the rate | 500 equal nodes |
|---|---|---|
| two pieces for every neighbour | 1.19 | 1.30 |
| a node that is behind keeps 18 or 24 pieces in flight (three seeds) | 1.26, 1.34 | |
| a sender serves whoever is furthest behind first (three seeds) | 1.37 | |
| a node that is behind adds up to three sources, one way or both ways | 1.20, 1.25 | |
| shares by the inverse of the latency | 1.19 | |
| by its square | 1.15 | 1.20 |
| **by its cube** | **1.15** | **1.18** |
| by its fourth power | 1.14 | 1.19 |

Moving the same twelve blocks to where the queues are short corrects itself, since a neighbour that is asked for more answers later. In the model it costs late arrivals a little (1.16 to 1.20), and helps eight objects at once (1.57 to 1.47).
In the real system, three interleaved cold runs of `plasmid bench job --runs 1 --seed 1` on an idle 32-core machine gave:

| Time / wire limit | `swarm` | `rack` |
|---|---|---|
| even shares | 1.45, 1.34, 1.38 | 1.19, 1.21, 1.20 |
| **by the cube** | 1.42, 1.33, 1.34 | **1.16, 1.13, 1.15** |
| and four pieces from the source | 1.37, 1.32, 1.40 | |
| and the source's window doubled too | 1.37, 1.43, 1.34 | |
| by the square, three pieces, window times 1.5 | 1.36, 1.40, 1.33 | |

On `rack`, the last task then ended 0.04 to 0.10 s after the median, where it had been 0.17 to 0.21 s. On 14 cores of a busy machine, `wide --nodes 60 --slow-links 0.1` went from 1.22 to 1.17.
`swarm` went from 1.31 to 1.27 with 300 nodes, but from 1.34 to 1.47 with 360, which is noise or unexplained.

### Racks
A node's place on each ring was a hash, so nearly all of its neighbours were in other racks. With 15 racks of 40 and uplinks oversubscribed 4:1, `wide` took 3.17 times the limit, and the busiest uplink carried 3,199 MB.

Rings sorted by rack keep traffic local, but a block then needs many hops to cross the cluster. So on the third ring some nodes, the *travellers*, keep a random place. The variants are in 2266576, and were removed in 2b5c346.
Each figure is one cold run of `wide`, as the time over the limit.

| Rings | Flat network | Racks, no labels | Racks, labelled |
|---|---|---|---|
| Hashed, at c6586bb | 1.20 | 3.17 | 3.17 |
| Hashed, with the new failure handling | 1.17 | | |
| Sorted, every node travels | 1.21, 1.22 | 1.31 | 1.28 |
| Sorted, one in two travels | 1.19, 1.19 | 1.36 | 1.24 |
| Sorted, one in four travels | 1.20 | 1.25, 1.30 | 1.30 |
| Sorted, and strides within a labelled rack instead of a hash | | | 1.31 |

With sorted rings the busiest uplink carries 838 to 1,350 MB. The sorted variants differ about as much as their runs do, and the one machine that held all 600 nodes was short of CPU in each.

## The decision
```mermaid
flowchart LR
    N((Node n))
    N ---|ring 1| A[n - 1 and n + 1]
    N ---|ring 2| B[n - 4 and n + 4]
    N ---|ring 3| C[n - 6 and n + 6, or for<br/>a traveller two far nodes]
```

- Each node has six neighbours, on three rings, and asks for the rarest block first. Jobs on the same nodes get the same graph, and a peer's share of the window counts all that it owes, for any object.
- With `--rack`, the rings are sorted by label, and by hash within a rack. Without, they follow the addresses in steps of one, four and six, as drawn.
- One node in three is a traveller, which lies between the two best rows. [The runs](runs/2027-01-05.md) have its figures.
- A relay never turns away its neighbour on the rings, which takes a stranger's slot if need be. Without that rule, [the first readers could end up relaying to nobody](real-machines.md#dead-ends-at-the-source).
- A neighbour's share of the window goes by the inverse cube of its latency.

Sorting costs about 0.02 of the limit on a flat network, where hashed rings have shorter paths. If addresses do not follow the racks, sorting neither helps nor hurts: 3.15 against 3.21.

### What is left
- `swarm` is bound by its one machine's cores: some 165 CPU seconds in 6 s. No block lands in the first half second, while the scatters open their connections.

## Wrong guesses
- **That the machine's cores were the limit.** We first [worked on packets and wakeups](swarm-cost.md), when the graph was at fault.
- **That a node should keep a neighbour that is far ahead, and not count one that is far behind.** Newcomers then piled onto the first nodes. In the model, with late arrivals, a lead of a sixteenth gave 1.74, a quarter 1.38, a half 1.16, and no such rule 1.13.
- **That the rarest of 64 blocks is as good as the rarest of all.** With late arrivals the real system stayed at 1.45 where the model had 1.16. A newcomer is offered hundreds of blocks, so the sample was nearly random, for which the model gave 1.67.
  A bitmap for each count of copies makes the exact choice cheap: 1.39, in one run of `wide --nodes 360 --scale 0.4 --stagger` on a busy machine.
- **Our first trees were not a fair rival.** They took 2.35, and 11 with late arrivals, through two bugs of ours. The reset after two nodes dial each other was taken for a death, and a newcomer's first list of blocks for a growing backlog.
- **That a node which lags should be given more.** The slow nodes lag most, so they took the extra, which only lengthened their queues.
- **That slow neighbours made the stragglers on real machines.** There rings were slower than the random graph, 1.27 against 1.16, and the code with shares by latency took 1.30 to 1.41. A tenth of those machines do have slow links, but
  [the cause was the sleep](real-machines.md#the-regression-that-only-real-machines-showed).
- **That all nodes end together because they wait for the source's last block.** On `swarm` that block left at 4.2 to 5.3 s, and the median task never ended before 5.7 s. The time is lost in the first three seconds, to a hundred thousand new connections.
- **That few travellers would win clearly.** Once the uplinks are no longer full, their load stops mattering.
- **That labels would do much better than addresses.** They gained at most 0.12, and nothing with one traveller in four.
