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

## An idle node
An owner now gets racks and states with its roster, takes a node that the view has down for dead, and does not probe it until the view has it back. An idle owner sends nothing.
The node's pings of holders have a budget of 16 a tick.

**Probes could not go altogether,** as the plan had hoped. A view cannot give these:
- Promise 6b covers a cut between just two nodes. Beyond 128 holders, the budget [makes that news late](bugs/owners-many-holders-hide-a-partial-cut.md).
- An eviction of cache after a loss needs a *fresh* answer from each holder.
- A refused connection shows a crash at once, and the view takes `0.8 T`.
- A rack that is cut off only from the owner would cost a timeout for each of its nodes. So scouting stays, for nodes that the view has up.
- A guest, or a member that has only just started, has no rack in the roster.

## Wrong guesses
- **That the order of partners does not matter.** With a random first partner, nobody could tell where a copy would go among three nodes, and tests that set a trap for a repair missed it. Up to nine nodes now stand in order of address.
- **That a limit for each flow was still enough.** A stuck source now has eight flows, which took the owner's whole budget of placements. A source's flows share two thirds.
