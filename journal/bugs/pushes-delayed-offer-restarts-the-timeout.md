# A push hears late of its owner's death if a cut has delayed its offer

Status: open.

**How it showed.** At the simulator's seed 17894, at commit b4adcbee, a push failed after `1.18 T`. One of 29,200 runs showed this. The simulator of version 1.1 did not time a push's lost objects.

**Cause.** A cut delays the offer, and the destination counts the owner's silence only from when the offer comes.

**Fix, in part.** The destination pings the owner of an old call at once, and waits 16 ticks instead of 18. It had counted a call's age in its own ticks, and an idle node has none.

**Why it is open.** The destination cannot probe before the offer comes, and 2b needs those 16 ticks. So the error is still late if TCP or a dial takes over 3 ticks to recover from the cut, or over 1 if the offer left before the cut and so carries no age.

**Test.** `test_a_push_whose_offer_was_delayed_fails_in_time` runs seeds of the kind `timed-pushes`. It is expected to fail, and is too long to run with the suite. The ordinary seeds [leave this check out](../simulator.md).

**Cost.** None.
