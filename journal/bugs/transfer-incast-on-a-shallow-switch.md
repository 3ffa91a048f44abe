# A gather through a switch with a small buffer gave OwnerDied for healthy owners

Status: fixed.
Reproducer: `transfer_incast_on_a_shallow_switch_kills_healthy_owners`

**How it showed.** A gather from 80 nodes, over a port of 100 Mbit/s that buffers 16 packets, failed with a timeout of 2 s.

**Cause.** An overdue grant left its window, so the receiver asked ever more peers, although pieces were late only because its own port dropped them. Unlucky connections backed off until they broke.

**Fix.** While overdue pieces keep landing, overdue grants may add only a second window, and leave it after 8 ticks. Probe links retransmit at even intervals.

**Test.** `Congestion.AReceiverStopsAskingMorePeersWhileLatePiecesKeepLanding`.

**Cost.** When a congested gather also has dozens of dead holders, its other objects can wait up to 8 ticks for them.

**Review.** An independent review only ran the reproducer again.
