# A node that watched a thousand others filled its slow link with pings

Status: fixed.

**How it showed.** In the simulator, among 1,000 nodes, a node on a link of 190 KB/s got `ObjectLost` for a healthy holder.

**Cause.** Its search probed all 1,000 holders. The pongs were late, so it repeated every ping each two ticks, and dialed a probe link to each.

**Fix.** A node that watches over 128 parties, and whose latest pong was slow, repeats a ping only after 11 ticks, and opens probe links only to peers that it exchanges payload with.

**Test.** `Detection.ANodeWhoseOwnLinkIsSlowDoesNotFloodItWithPingsToACrowd`.

**Cost.** Such a node may notice a dropped connection later.

**Review.** An independent review read the rule, and ran nothing against it but the simulator.
