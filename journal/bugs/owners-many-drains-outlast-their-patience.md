# When most nodes drained at once, a drain could run for five times its patience

Status: fixed.

**How it showed.** In the promise check's profiles `drains` and `churn`, with seed 5303 at 3039d905. Eleven drains with a patience of 4 s took up to 42 s, against a limit of 20 s. Nothing was lost.
After a first fix, seed 5503 at 77c31ee8 had seven of eight nodes draining, and two drains succeeded after 20.6 and 21.4 s.

**Cause.** At first every handover counted as progress, even a repeated one. From d214a9b0 only a new minimum of unconfirmed copies did, but a free makes a new minimum too.
With one node left, objects with several copies had nowhere to go. Workers kept freeing some, so the drains never gave up, and they ended together when the traffic did.

**Fix.** A new minimum counts only if witnesses have confirmed a handover since the last poll.

**Test.** `test_drains_of_all_nodes_but_one_end_in_time` runs seed 5503, and `test_frees_do_not_keep_a_hopeless_drain_going` shows the cause.

**Cost.** None.
