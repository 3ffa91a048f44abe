# A gather through a switch with a small buffer gave OwnerDied for healthy owners

Status: fixed.
Reproducer: `transfer_incast_on_a_shallow_switch_kills_healthy_owners`

**How it showed.** A gather from 80 nodes, over a port of 100 Mbit/s that buffers 16 packets, failed with a timeout of 2 s, in 8 of 10 tries.

**Cause.** A capture showed that the port dropped 13% of the payload's packets, but 46% of the small ones and 61% of the answers to dials. The reader had granted up to 6 MB, against a buffer of 144 KB, since overdue grants leave their window. Each sender starts with a burst, so TCP did not slow them down. The reader also pinged all 80 owners in the same instant, so their pongs met the full buffer together, as did the retransmissions. A connection broke after three losses in a row, and its replacements fared no better.

**Fix.** Three changes.
The receiver has a congestion window (`src/transfer/flow/congestion_window.h`). Late pongs from several peers halve it, down to one block, and prompt ones let it grow.
The pings and polls of one tick are spread over half a tick (`src/transfer/liveness/stagger.h`).
And every connection, not only a probe link, retransmits at even intervals while it has little to send.

| One gather from 80 nodes | Packets dropped | Connections broken | Time |
|---|---|---|---|
| Before | 16,000 | 140 | 13.1 to 13.9 s |
| Spread pings alone | 14,500 | 170 | 13.7 s |
| All three | 1,700 to 2,800 | 0 to 5 | 13.8 s |

From 240 nodes no connection broke, and no proof was more than 9 ticks overdue, of the 16 that are allowed.

**Test.** `Incast.*` and `Congestion.AReceiverStopsAskingMorePeersWhileLatePiecesKeepLanding`. `test_a_gather_through_a_shallow_switch_gives_no_error` takes 81 nodes, and runs with `make soak`.

**Cost.** Pongs are also late after a cut, or when three peers have slow or lossy links of their own. The reader then keeps at most 512 KiB in flight in each lane at first, and is unlimited again after three timeouts. A node that watches over 16 others pings some of them up to half a tick later, which comes out of the margin for a cut. When a congested gather also has dozens of dead holders, its other objects can wait up to 8 ticks for them.

**Wrong guesses.** That it was enough to stop widening while overdue pieces keep landing. That rule stays, but it allowed 24 pieces, and the reproducer still failed in most runs.
That a shorter retransmission timeout, the usual remedy for incast, would help. At 40 ms and without the window, half as many packets again were dropped, and owners still failed. With the window, it hid the losses from it.

**Review.** An independent review found that [peers that were only busy shrank the window](transfer-busy-peers-shrank-the-window.md), and fixed that. The reproducer passed before and after. With spread pings, gathers from 58 frozen owners or holders failed after 0.88 to 0.91 of the timeout.
