# A node that guards over 128 holders hears late of a cut that only it has

Status: fixed.

**How it showed.** By design, when [the pings of holders got a budget](../placement.md#an-idle-node). A node pings 16 holders a tick. With 2,000 holders, a cut between just that node and one of them is noticed after up to `7.3 T`, and 6b promises `1.5 T`.
Deaths, restarts, pauses and cuts from the whole cluster are still in time, since the view shows them. The copy still exists, and other nodes can read it.

**Fix.** Only a packet on that path can show the cut, but no process need send it. Beyond 128 holders, their links get TCP keepalives after 4 ticks. A cut then breaks the link after 8, which has the owners probe the holder.
The kernel counts whole seconds, so with `T` under 4 s every holder is pinged in time instead, whatever that costs.

**Test.** `simulate --experiment cut-from-a-holder`: among 500 holders, six copies were replaced after 1.14 to `1.27 T`. `Keepalives.*` checks the kernel's part, and `Guarding.EachOfManyHolders*` the node's.

**Cost.** The kernel sends a keepalive to each such holder every 2 s, which was not measured. A proxy that acknowledges packets and swallows their bytes is still found only by the pings, in their turn.
