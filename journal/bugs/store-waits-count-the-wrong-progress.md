# A wait for room was renewed by other calls' progress, and not by its own
Status: fixed.
Reproducer: `store_call_that_cannot_fit_waits_for_ever` `store_scatter_to_a_busy_node_waits_for_ever` `store_futile_spilling_keeps_a_put_waiting_for_ever` `store_released_views_are_not_progress` `store_reading_back_small_objects_is_not_progress`

**How it showed.** A call that could not fit waited for as long as other workers read, put or spilled. A call that could fit raised `StoreFull` while the views or the reads from disk that it waited for were ending one by one.

**Cause.** All lines shared one time of last progress, which any call that was met renewed. Each closing of a gate made all newer memory count as awaited. Spilling counted even where no stretch between pins could take the object.
A primary's last unpin, and a finished read of a small object, did not count at all.

**Fix.** Each request has its own epoch and clock (`src/store/progress.h`). Only memory from before its epoch, a clear new high of available memory, or the meeting of the head ahead of it, starts its timeout again, and each of those can
happen only finitely often. Making room, and the draining of newer memory, only stop the clock, and they close the gate so that they end. The gate does not close for newer memory whose release would not be enough.
The compactor reports the longest stretch between pins, and nothing is spilled for an object that is longer.

**Test.** `Waits.*`.

**Cost.** None.

**Review.** An independent review went through each way in which a clock is renewed or stopped, by reading, and found none without an end. Pushes that waited for heap which cache held could stand still: see store-documented-size-is-refused.md.
