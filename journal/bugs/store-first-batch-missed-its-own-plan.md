# A scatter's first copies missed their booked room, and left a node none to read in

Status: fixed.

**Who found it.** `test_one_job_can_fill_the_stores_beside_a_small_one[1-2]`, in about one run of 12 on busy cores. The release before has it too.

**How it showed.** One scatter with two copies filled four stores to 95%, and a get of 20 objects then timed out. Each store has room for 1,024 objects, and was to hold 974.
The caller's node held 988 to 1,006 in the runs that passed, and 1,020 in the 8 of 143 that failed.

**Cause.** In crowded stores, a call tells each home where its further copies are booked, when its first batch is sealed. It told its own node by a message, which arrives later in the round.
But a batch whose home is that node is routed as it is sealed. So it went to the partner whose turn it was, and took room that was booked for another home's copies.
The last of those were refused, and went wherever they fitted. So one node was over its share by a batch, and another as far under it.

**How it was traced.** The first guesses were a late answer to the booking, a partner that was passed over, and a hedge. But every run was uneven in the same way, and the sum was right.
A trace of the forwarded batches showed that only the first had no plan.

**Fix.** The call hands the plan to its own node's `Forwarder` directly. The other homes get it on the same link as their objects, and ahead of them. Each node then held 974 in all of 310 runs.

**Test.** `Forwarding.AFounderFollowsItsOwnPlanFromTheFirstBatch`.

**Cost.** In crowded stores that first batch is no longer hedged, like all those after it.
