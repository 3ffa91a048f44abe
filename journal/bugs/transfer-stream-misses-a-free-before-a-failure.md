# A stream's error is late if an object is freed before its turn, and its owner then dies

Status: open.

**How it showed.** At seed 567653 of a million, a stream named an object twice. Its owner freed it after the first delivery, while the worker was paused. The owner's node lost power `0.29 T` later. A whole `T` after the free, the second entry still had no answer.

**Cause.** By the trace, the stream first asks about that entry when its turn comes. By then nobody can say that it was freed, so the stream must wait until the owner has failed. The error is in time for the second fault, but late for the first.

**Why it is open.** No fix was built. The stream would have to watch every object that it has not reached, which is what [a long stream](transfer-long-stream-behind-many-searches.md) cannot afford.

**Test.** `test_a_stream_hears_in_time_of_a_free_before_its_owners_death`, expected to fail.

**Cost.** None.
