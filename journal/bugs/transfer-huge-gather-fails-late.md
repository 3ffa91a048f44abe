# A gather of a million lost objects gets its error late

Status: open.

**How it showed.** On a busy machine, a million objects on a frozen holder failed after 1.25 of a timeout of 10 s, and 700,000 on a killed one after 1.5 of a timeout of 5 s.

**Cause.** No object may fail before its holder has had 18 of the 20 ticks. Each then needs a search of its own, which takes about 3 microseconds, and the node's heap allows only some of them at a time.

**Fix.** None yet. The searches now [run in slices](transfer-large-gather-with-a-dead-holder.md) and share the holder's silence, so the call ends, late by about 3 s for each million objects. To be in time, the owner's lists would have to be fetched during the wait and kept without a search for each object.

**Test.** `test_a_gather_of_very_many_lost_objects_fails_in_time`, which is expected to fail.

**Cost.** None.

**Review.** In an independent review, gathers of 30,000 objects on three killed nodes, and of 60,000 with three killed owners, failed in time. It tried no further fix.
