# Further copies go to eight partners on one ring

2027-01-08. It stands.

## The problem
Copies went to the next address. So two links repaired any loss, and a rolling restart in order of address moved each byte six times.
Each owner also found out for itself who was alive and in which rack, so 64 idle owners cost their node 1.1% of a core.

## The options
[The design of jobs](jobs.md#where-second-copies-go) computed that eight partners are the best trade between the speed of repair and the odds of a loss. It left their choice open.

| How partners are chosen | |
|---|---|
| Both neighbours on four hashed rings | Among 16 nodes that gives only about 6.5 different partners, with uneven shares. Computed, not built |
| One hashed ring, skipping the node's own rack | With two racks, a node's load varies by half of the mean. Computed, not built |
| **One ring along which racks take turns, and the four nearest on each side** | With equal racks every node has eight, and is a partner of eight. A join shifts its whole rack along the ring, so under churn more pairs share objects |
| Every member of another rack | Built, and raced below |

## The race
`plasmid bench repair` kills one node of 16, on links of 200 Mbit/s. The rate is the lost bytes over the time from the kill to the last new copy, in links. Each figure is one run, on a busy machine.

| Placement | 200 MB lost | 345 MB lost | Pairs of the 16 that share an object | Odds of a loss among 1,000, if 2, 5 or 10 die at once |
|---|---|---|--:|---|
| The next address | 1.40, 1.42 | | 13% | 0.2%, 2%, 9% |
| **Eight partners** | 4.69, 4.87, 4.99, 7.00 | 5.70, 5.70, 5.74, 5.79 | 53% | 0.8%, 8%, 31% |
| All members (b9821082) | 5.59, 6.47 | 7.76 | 100% | 100% |

The odds are computed, for two copies and no racks. The wide placement took turns at all members, and did not draw them at random. Among 40 nodes it repaired 200 MB at 8.4 links' rate.

**We chose eight.** The wide placement saves 0.6 s of a repair, which matters little when silence takes 8 s to notice, and it makes every double failure fatal.

**With 200 MB lost it is now 6.24, 6.27 and 6.36 links, against 4.18 just before 6cb6edee.** All eight senders always filled their links, but the owners began half a second after the kill.
We blamed the failure detector, which believed a refusal only at its next tick. Believing it at once changed nothing. The cause was a race: a killed process closes its listener after its connections, so the first
new dial was accepted and then reset, and the next had to rest. That one is now repeated at once. The rest of the gap to eight is the packets' headers and the senders' unequal shares.

A rolling drain of 30 nodes now moves each byte 1.6 times.

## Repairs yield to readers
A sender shares its link equally among its peers, and a repair has seven. So repairs now have a lane of their own. These are from `plasmid bench repair --reader`, on a busy machine.

| | A read of 8 MB from the busiest sender, which takes 318 ms alone | The repair, in links |
|---|---|---|
| No yielding | 1,057 ms | |
| A repair's grants cost 32 times their bytes in the sender's round robin. Not committed | 481 and 948 ms | |
| The same, but not while that peer has a read waiting, since its grants are answered in order | 510 and 612 ms | 5.3 and 5.9 |
| **Also, a node that is reading gives its repairs a quarter of the read's window** | 489 to 629 ms in eight runs, with a median of 515 | 5.3 to 6.3 |

The last step is within the noise here. We kept it for a reader whose node receives from several senders at once. The shares alone would give about 400 ms, and the rest was not traced. A read of 1 KB still takes 10 to 27 ms.
A put's copies, a job's drain and a draining sender do not yield, since a call or a deadline waits for them.

A ninth run, at low priority on an overloaded machine, had not seen the repair end after two minutes. We stopped it without finding out whether the repair or the benchmark's count was at fault, and it did not recur.

## An idle node
An owner now gets racks and states with its roster, takes a node that the view has down for dead, and does not probe it until the view has it back. An idle owner sends nothing.
The node's pings of holders have a budget of 16 a tick.
With 64 owners, a node uses 0.2% of a core among 300 nodes and 0.24% among 1,000, where one without owners uses 0.09%. The two changes were not measured apart.

**Probes could not go altogether,** as the plan had hoped. A view cannot give these:
- Promise 6b covers a cut between just two nodes. Beyond 128 holders, the budget [makes that news late](bugs/owners-many-holders-hide-a-partial-cut.md).
- An eviction of cache after a loss needs a *fresh* answer from each holder.
- A refused connection shows a crash at once, and the view takes `0.8 T`.
- A rack that is cut off only from the owner would cost a timeout for each of its nodes. So scouting stays, for nodes that the view has up.
- A guest, or a member that has only just started, has no rack in the roster.

## Wrong guesses
- **That the order of partners does not matter.** With a random first partner, nobody could tell where a copy would go among three nodes, and tests that set a trap for a repair missed it. Up to nine nodes now stand in order of address.
- **That each node could then begin with its first partner.** When 39 nodes each scattered a little to one home, all chose the same, and two links did the repair again. In larger clusters a hash of the owner's node decides.
- **That a limit for each flow was still enough.** A stuck source now has eight flows, which took the owner's whole budget of placements. A source's flows share two thirds.
