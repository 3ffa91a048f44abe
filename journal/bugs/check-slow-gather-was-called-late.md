# The fault test called a gather late while its objects were still arriving

Status: fixed.

**Found by** CI, in `test_the_promises_hold_while_nodes_fail_under_load[encrypted]`. [Earlier runs](../runs/fault-test.md) had the same violation, and called it "probably slow".

**How it showed.** A `get_many` of 114 objects, some of them freed, took 2.145 s with a `T` of 2 s and no fault. That broke rule 3d. The unchanged test failed so in 1 of 12 runs on quiet cores.

**Cause.** The rule was wrong. Promise 3d is that a gather returns once each object has arrived or failed. We traced the nodes at each tick of a failing run. The call's sound objects came to 11 MB. From 1.6 s until the reply at 3.05 s, it waited only for the largest of them, whose blocks kept landing. Its node took in 8 to 24 MB in each second of that, on a link of 25 MB/s, since all hosts catch up when the last faults end.

The checker could not see arrivals. It guessed at the load from gets that had succeeded beside the call, and so blamed a gather for being larger than they were.

**Fix.** The test now records `arrived_bytes` for each object of a slow gather. The time in which sound objects kept arriving is excused, up to what their bytes take at 2 MB/s. A gather whose objects stand still or trickle in is late as before. The rule is also stricter: a slow get beside it no longer excuses a gather that lasts for `T/2` after its sound objects have come. The seed, the faults, the traffic and `T` are the same.

**Test.** Four stories in `test_fault_checker.py`, from `a_failed_gather_whose_sound_object_stands_still` on. In 18 runs the old rule had one violation and the new one none, with 0.44 s to spare at the least.

**Cost.** None to the system. The test's workers make some more calls while a gather is slow.

**Wrong guesses.** We first suspected TCP's backoff after the cut that had healed a second before. No link was stalled. We also thought of giving a failed gather's objects priority, but a holder shares its link equally among its readers, so no order at the reader bounds the time.

**Review.** Somebody who did not write the change confirmed from the trace that the old rule was wrong, and found the new one less strict in two ways: bytes that no look saw arrive are taken to have come steadily until the reply, which can excuse 4 s for 8 MB if the looks stop; and the time before the first byte or after the last is no longer added to the transfer's, so a stall of up to `T`, or a reply that is held for under `T/2`, now passes.
The first gap is closed: one interval between looks excuses `T/2` at most (`a_failed_gather_that_was_looked_at_only_once`). The second stays, since any rule that excuses a transfer's time has it.
