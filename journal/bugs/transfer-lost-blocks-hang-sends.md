# On a path that drops large packets, sends and repairs stood still for 64 timeouts

Status: fixed.

**How it showed.** A tester dropped the packets of over 1,200 bytes from one node to another, as a wrong MTU does. A push, a scatter, a put with `copies=2` and a repair
each stood still for `64 T`, though other nodes were healthy. A get over that path failed after `5.8 T`, but took up to `84 T` if its node also sent to the holder.

**Cause.** Only [`LinkHealth`](transfer-stalled-connection.md) gave up after five timeouts, and it judges a link as a whole. The sender's link looked well, because the destination's pings kept
arriving. The reader's looked well once blocks went the other way. That left each transfer's own count of 100 broken connections, and TCP took `0.64 T` to break each.

**Fix.** `FruitlessTries` counts stalled ticks as well as breaks. A connection that never delivered a block counts for as long as it was seen to stall, up to a timeout, so it takes at least five in a row.
A sender counts the age of its oldest unacknowledged piece. A reader counts the silence of a connection that fell silent as soon as it began.
Both need pongs on the probe link meanwhile. Without them the link may only be slow, and only the break counts, as before. A sender also [asks TCP](transfer-slow-block-counted-as-a-stall.md) whether large packets got through.

**Test.** `LostBlocks.*` and `BadLinks.AGetEndsIfEveryConnectionStallsThoughItDeliversBlocksTheOtherWay`. On real nodes the push and the scatter now fail after `5.1 T`, and the put succeeds elsewhere
after as long. The repair is made after `5.9 T`, and the get fails after `6.8 T`.

**Cost.** A push that would have outlasted such a fault of between 5 and 64 timeouts now fails, as a get does. The error says only that the node did not answer.

**Not chosen.** Letting `LinkHealth` ignore small reads would fail [reads that only wait for room](transfer-working-connections-counted-as-stalled.md), and every other call to that peer.
