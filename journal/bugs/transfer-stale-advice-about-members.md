# Three errors from a view that was a moment behind

Status: fixed.

**Found by** the simulator, in seeds 14000000022 and 9000000273, and a test on busy cores.

**How it showed.** A push to a frozen node failed late. A get from a node that had just thawed raised `OwnerDied`. A put with the default copies failed just after the only other node began to drain.

**Cause.** The first had said that it was slow, which lasted `3 T` after it had recovered. The second had answered only a dial for the view. The third's refusal came before its gossip.

**Fix.** In a small cluster a node is slow only until four ticks in a row are on time. Any handshake gives a down member its full time. A refusal counts as the node's own word that it drains.

**Test.** `StarvingFew.ANodeWhoseTicksAreOnTimeAgainAsksForNoMorePatience` and `Absence.ANodeThatHasAnsweredOnlyADialForTheViewHasItsFullTime`. The third has only `test_while_one_of_two_drains_a_default_has_one_copy_and_then_gets_its_second`, which failed once.

**Cost.** A node in a small cluster that is starved in bursts must say so anew in each.
