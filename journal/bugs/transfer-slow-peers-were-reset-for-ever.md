# A source with slow answers took back every block before it arrived

Status: fixed.
Reproducer: none; the simulator showed it at seed 620999, at commit c1cf56c.

**How it showed.** The source of a broadcast to 1,000 nodes had a link of 329 KB/s and `--inflight 1MiB`. Pongs kept that link full, and a round trip took 3 to 5 ticks. No block got through any more, and hundreds of gets waited until the run was stopped.

**Cause.** When the budget is short, the link to a peer is reset 7 ticks after its last proof, so that others can have its credit. A proof is dated by its question. With a round trip of 4 ticks it is therefore 8 ticks old before the next one comes, and a peer that answered every ping was reset again and again. A reader did the same to slow holders.

**Fix.** The early reset also waits for two round trips of the peer's newest proof.

**Test.** `FullBudget.IsNotTakenBackFromPeersWhosePongsAreSlow`. `FullBudget.IsSoonTakenBackFromQuickPeersThatFallSilent` guards the old time. The seed passes.

**Cost.** A peer whose last round trip took a tick or more, and that then stalls, keeps its credit for two such round trips longer. The reset for its failure still comes 18 ticks after its last proof.
