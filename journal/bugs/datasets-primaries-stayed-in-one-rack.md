# A short pause of one rack left both primaries of a dataset in the other for good

Status: fixed.

**How it showed.** An independent tester of the operators' tools found it. One of two racks paused for a fifth of `--timeout` while a dataset was put with two copies. Both went to the other rack and stayed there, so that rack's loss lost the dataset. [A cancelled drain](datasets-cancelled-drain-gave-up-a-rack.md) could leave the same.

**Cause.** A census ends after three beats, and the keeper then takes a rack that is already used. Once the number of primaries was right, it never looked at racks again.

**Fix.** While the primaries cover fewer racks than there are copies, the keeper polls three members of other racks every 10 to 12 beats, in turn. It orders one more primary on one that answers and has room. A primary in the crowded rack then goes by the usual handover, so the dataset never has fewer than before.
A node remembers each member's rack, so nothing is sent in a cluster that simply has fewer racks than copies.

**Test.** `SharedRack.*`.

**Cost.** Those polls, for as long as another rack is down or full. Both copies still share a rack for up to 12 beats after the pause, and the time of one transfer. To make the put wait instead would cost every put a timeout beside a dead rack.
