# The shape of a broadcast: rings, a random graph, or striped trees

**Kept: a swarm in which everyone has exactly six neighbours** (e4ea134). It beat the random graph that came before it, and
striped trees (f949dc4, removed by e287705) in six cases of seven.

## The problem
`wide` was at 1.28 times the wire limit, `swarm` at 1.86 and eight jobs at once at 2.13. We had put that down to the machine's
cores, and [worked on packets and wakings](swarm-cost.md). But nodes received at only 88% even with cores to spare.

## A model first
A throwaway model of 150 lines (token buckets at both ends of each link, our windows, a node that wakes every 10 ms, arguments as
background traffic) runs 833 receivers of 48 MB in a few seconds. With our graph it gave 1.21 at 200 nodes, where the real system
gave 1.26, so we trusted it to rank designs. One run each:

| Graph, 12 pieces in flight | Over the limit | Frames a block | With 1% slow nodes |
|---|---|---|---|
| ours: random introductions, 8 to 16 neighbours | 1.24 | 2.4 | |
| the same, up to 2 or 3 pieces from each neighbour | 1.40, 1.59 | 3.4, 4.2 | |
| 4 neighbours for everyone | 1.16 | 0.6 | |
| **6** | **1.11** | **0.85** | 1.18 |
| 8 | 1.14 | 1.8 | 1.14 |
| 10 | 1.18 | 2.4 | |
| 12 | 1.09 | 1.7 | 1.12 |
| 8 fixed striped trees | 1.13 | 2.5 | 3.90 |

**The graph was at fault, and neither the algorithm nor the cores.** A node with 16 neighbours is asked for twice what it can
send, and their windows fill with grants that wait there. When everyone has the same number, and that number divides the window,
each link carries the same load both ways. The grant, the acknowledgement and the Haves then ride on a piece going the other way.
Six has half the frames of twelve, and on 1,000 nodes frames are what costs.

## An even graph, whoever comes when
A cap on neighbours is not enough: the first to come would fill each other's places, and the swarm would be a chain of cliques.
So each node has a place on three rings, by hashes of its address. The source tells a newcomer who is next to it, and those
drop whomever it displaces. Eight jobs on the same nodes get the same graph for nothing, and a peer's share of the window counts
all that it owes, for any object.

| `bench job --mode cold`, 32 cores, one run each | Before | Rings, sleep of 10 ms | Rings, 20 ms | Nodes' CPU s, 10 and 20 ms |
|---|---|---|---|---|
| `wide` | 1.28 | 1.19 | 1.16 | 174, 125 |
| `swarm` | 1.86 | 1.41 | 1.38 | 154, 136 |
| `wide --jobs 8` | 2.13 | | 1.47 | -, 199 |
| `wide --slow-links 0.01` | 1.29 | | 1.16 | -, 128 |
| `wide --stagger` | 1.33 | | **1.51** | -, 147 |

## Late arrivals: two wrong guesses
- **"Keep a neighbour that is far ahead, and do not count one that is far behind."** It was built in from the start, and it was what
  hurt: newcomers piled onto the first nodes. In the model, a lead of a sixteenth gave 1.74, a quarter 1.38, a half 1.16, and no
  such rule 1.13. It is gone.
- **"The rarest of 64 is as good as the rarest of all."** The real system stayed at 1.45 where the model had 1.16. A newcomer is
  offered hundreds of blocks, so the sample was nearly a random choice, and fresh blocks were not passed on to the first nodes.
  The model gave 1.67 for a random choice. A bitmap for each count of copies makes the exact choice cheap: 1.39, in one run of
  `wide --nodes 360 --scale 0.4 --stagger` on a busy machine.

## The race against trees
The rival dealt blocks into six stripes, each with a tree that the source planned. A node relayed in one tree and was a leaf in
five. One whose backlog kept growing was made a leaf, and one that its children reported lost was removed. It used the same grants.

    sudo .venv/bin/plasmid bench broadcast --receivers 300 --workers 1 --timeout 2s \
        --faults kill-relays freeze-relays --shapes slow late several uneven

Over the wire limit; three runs each, alternately, on an idle 32-core machine. The swarm is 68bf686, which still sampled.

| Case | Swarm on rings | Striped trees |
|---|---|---|
| even links | 1.15, **1.16**, 1.16 | **1.28**, 1.15, 1.34 |
| 5% of relays killed | 1.15, **1.15**, 1.17 | **1.27**, 1.33, 1.21 |
| 5% frozen | **1.15**, 1.17, 1.14 | 1.39, 1.26, **1.31** |
| 1% slow | 1.19, **1.15**, 1.14 | 1.40, **1.29**, 1.26 |
| late arrivals | 1.44, **1.44**, 1.72 | 4.75, **5.02**, 5.18 |
| eight objects | 1.16, **1.16**, 1.18 | 1.31, **1.31**, 1.32 |
| uneven demand | 1.42, **1.32**, 1.30 | 1.29, **1.26**, 1.22 |

- Trees have no slack. Time lost at any relay is lost to all below it, and a latecomer that becomes a relay starves children that
  are ahead of it. More work could have mended the second; the swarm needs no such mending, and no planner.
- Trees win on uneven demand, and their source sends 1.03 times the size against 1.15. With different nodes wanting each object
  the rings differ, so a node has up to 24 neighbours for its 12 pieces, which is the uneven graph again.
- The rival's first run took 2.35, and 11 with late arrivals. Both were our bugs: it took the reset that follows two nodes dialling
  each other at once for a death, and took a newcomer's first list of blocks for a growing backlog.

## Left
- `swarm` is bound by the machine's cores: some 165 CPU seconds in 6 s. No block lands for the first half second, while the scatters
  open their connections.
- We thought that all nodes end together because they wait for the source's last block. [They do not](prompt-neighbours.md).
- A sleep of 20 ms made a fast sender to 300 readers wait for their acknowledgements. Not sleeping after a lull did not help; telling
  them not to did ([small objects](small-objects.md)).
- **On 30 real machines the code with rings is slower than that with the random graph**: 1.27 against 1.16, side by side
  ([real machines](real-machines.md#three-commits-side-by-side)). The median task is at 1.15, and a few stragglers set the time. A tenth of those machines have slow
  links, and the model shows the same with slow neighbours: a node that falls behind gets no more than its six give it.
  [Shares by latency](prompt-neighbours.md) came of this, and did not cure it.
