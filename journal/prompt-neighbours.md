# Asking prompt neighbours for more

**Kept:** a source's share of a node's window goes by the inverse cube of how long its pieces take.

## The problem
On [30 real machines](real-machines.md) the median task was at 1.15 times the wire limit and the last at 1.32. The stragglers' own links had
room. In the [model](rings.md#a-model-first), a node that has two slow neighbours among its six does the same: it keeps two pieces in flight with
each, and so gets a sixth of each one's link, while the slow nodes' other neighbours have uploads to spare.

## Options, in the model
The last healthy node over the limit, as the mean of four seeds for 60 nodes and of two for 500. "Behind" means 20 blocks behind the median neighbour.

| | 60 nodes, a tenth at half the rate | 500 even nodes |
|---|---|---|
| two pieces for every neighbour | 1.19 | 1.30 |
| a node that is behind keeps 18 or 24 pieces in flight (three seeds) | 1.26, 1.34 | |
| a sender serves whoever is furthest behind first (three seeds) | 1.37 | |
| a node that is behind adds up to three sources, one way or both ways | 1.20, 1.25 | |
| shares by the inverse of the latency | 1.19 | |
| by its square | 1.15 | 1.20 |
| **by its cube** | **1.15** | **1.18** |
| by its fourth power | 1.14 | 1.19 |

**The wrong guess** was that a node which lags should be given more. The slow nodes lag most, so they took it, and it only lengthened
their queues. Moving the same twelve pieces to where the queues are short costs nothing, and corrects itself: a neighbour that is asked for
more answers later. It also helps on even links, where the arguments make some nodes slow for a while. It costs late arrivals a little in the
model (1.16 to 1.20), and helps eight objects at once (1.57 to 1.47).

## The real system
`plasmid bench job --mode cold --runs 1 --seed 1` on an idle 32-core machine, one build with the variants switched, three rounds in turn.

| | `swarm` | `rack` |
|---|---|---|
| even shares | 1.45, 1.34, 1.38 | 1.19, 1.21, 1.20 |
| **by the cube** | 1.42, 1.33, 1.34 | **1.16, 1.13, 1.15** |
| and four pieces from the seeder | 1.37, 1.32, 1.40 | |
| and the seeder's window doubled too | 1.37, 1.43, 1.34 | |
| by the square, three pieces, window times 1.5 | 1.36, 1.40, 1.33 | |

On `rack` the last task now ends 0.04 to 0.10 s after the median, where it was 0.17 to 0.21. On 14 cores of a busy machine, `wide --nodes 60 --slow-links 0.1`
gave 1.22 and then 1.17, and `swarm --nodes 360` gave 1.34 and then 1.47, which was noise or is not explained; with 300 nodes it was 1.31 and 1.27.

**On the real machines it did not help.** The code that has it took [1.30 to 1.41](real-machines.md#three-commits-side-by-side), and that before it 1.27,
though much else changed between the two. The stragglers there came of [the sleep between rounds](real-machines.md#the-cause-is-the-sleep), and not of slow neighbours.

**Another wrong guess** was that `swarm` waits for its source. We timed the source: its last new block left between 4.2 and 5.3 s, and the median task
never ended before 5.7 s. The time is lost in the first three seconds, when a hundred thousand new connections for the arguments use up the machine's cores.
