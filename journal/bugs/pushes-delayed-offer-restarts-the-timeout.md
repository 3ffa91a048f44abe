# A push hears late of its owner's death if a cut has delayed its offer

Status: open.

**How it showed.** At the simulator's seed 17894, at commit b4adcbee, a push failed after `1.18 T`. One of 29,200 runs showed this. The simulator of version 1.1 did not time a push's lost objects.

**Cause.** A cut delays the offer, and the destination counts the owner's silence only from when the offer comes.

**Why it is open.** The destination now fails a node 3 ticks after [the view](../membership.md) has it down. But it still gives the call 18 ticks, and an offer's age leaves out its time on the way.

**Test.** `test_a_push_whose_offer_was_delayed_fails_in_time` runs seeds of the kind `timed-pushes`. It is expected to fail, and is too long to run with the suite. The ordinary seeds [leave this check out](../simulator.md).

**Cost.** None.
