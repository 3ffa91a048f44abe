# A gather through a switch with a small buffer gave OwnerDied for healthy owners

Status: open.
Reproducer: `transfer_incast_on_a_shallow_switch_kills_healthy_owners`

**How it showed.** A gather from 80 nodes, over a port of 100 Mbit/s that buffers 16 packets, failed with a timeout of 2 s.

**Cause.** An overdue grant left its window, so the receiver asked ever more peers, although pieces were late only because its own port dropped them. Unlucky connections backed off until they broke.

**Fix.** In part. While overdue pieces keep landing, overdue grants may add only a second window, and leave it after 8 ticks. Probe links retransmit at even intervals.

**Test.** `Congestion.AReceiverStopsAskingMorePeersWhileLatePiecesKeepLanding`, and `test_a_gather_through_a_shallow_switch_gives_no_error`, which is expected to fail.

**Cost.** When a congested gather also has dozens of dead holders, its other objects can wait up to 8 ticks for them.

**Review.** The reproducer passed once after the fix. In an independent review it failed in all of four runs, one of them on code from before that review's own changes, with a load of about 75 on 32 cores. How much the load matters is not known. The next thing to try is a receiver's window that shrinks while pieces are lost, so that fewer connections compete.
