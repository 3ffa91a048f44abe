# The rings follow racks, or else addresses

2027-01-05. It stands, and amends [rings](rings.md). The rivals are in 2266576, and were removed in 2b5c346.

## The problem
A node's place on each of a swarm's three rings was a hash, so nearly all of its neighbours were in other racks. With 15 racks of 40 and uplinks
oversubscribed 4:1, `wide` took 3.17 times the wire limit, and the busiest uplink carried 3,199 MB.

## The options
Rings that are sorted by rack keep traffic local, but a block then needs many hops to go round the cluster. So on the third ring some nodes, the *travellers*, have a random place.
The options differ in the share of travellers, and in the order within a labelled rack. The figures are the wait over the wire limit for `wide` cold, one for each run.

| Rings | Flat network | Racks, no labels | Racks, labelled |
|---|---|---|---|
| Hashed, at c6586bb | 1.20 | 3.17 | 3.17 |
| Hashed, with the new failure handling | 1.17 | | |
| Sorted, every node travels | 1.21, 1.22 | 1.31 | 1.28 |
| Sorted, one in two travels | 1.19, 1.19 | 1.36 | 1.24 |
| Sorted, one in four travels | 1.20 | 1.25, 1.30 | 1.30 |
| Sorted, and strides within a labelled rack instead of a hash | | | 1.31 |

With sorted rings the busiest uplink carries 838 to 1,350 MB. The differences among the sorted rings are about as large as those between runs, and the
machine that holds all 600 nodes is short of CPU in each.

## The decision
One node in three travels, which lies between the two best rows. [The runs](runs/2027-01-05.md) have its figures.

With `--rack`, nodes are sorted by label, and by hash within a rack. Without, the default assumes that addresses follow the racks. The first ring is in address order, and the other two take every
fourth and every sixth address, so that a node has six different neighbours that are all near. If addresses do not follow the racks, the rings are no more local than hashed ones, and no worse: 3.15 against 3.21.

It costs about 0.02 on a flat network, where hashed rings have the shorter paths.

## Wrong guesses
- That few travellers would win clearly, since they send least over the uplinks. Once the uplinks are no longer full, their load stops mattering.
- That labels would do much better than addresses. In these runs they gained at most 0.12, and with one traveller in four nothing.
