# A get that finds its copy damaged does not wait for a holder that has only just thawed

Status: open.

**How it showed.** At the simulator's seed 145489, a worker was paused for `1.6 T` in the middle of a checked get, and so was the only other holder. Both resumed at the same moment. The worker found its node's copy damaged and asked again, and got `ObjectCorrupt` at once.

**Cause.** The second request has the deadline of the first, since checking must add no time. The holder had been silent for all of it. The simulator counts a holder's silence only from the second request, and so finds no cause for the error. The promises count from the worker's call, so the simulator's rule may be what is wrong.

**Fix.** None was tried, and the rule was left as it is. The node could give such a holder one more probe, but that could make other errors late. The next get succeeds.

**Test.** `test_a_checked_get_uses_a_holder_that_has_just_thawed`, which is expected to fail. The seed fails at commit 3c3fd5c. Later changes have shifted it, so that it passes without a fix. A test that needs no seed is still to be written.

**Cost.** None.
