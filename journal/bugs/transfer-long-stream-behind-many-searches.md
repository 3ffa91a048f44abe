# A long stream can still be late if a loss is not that of a whole home

Status: fixed.

**How it showed.** By reading, after [the fix for a home that restarts](transfer-long-stream-finds-a-loss-late.md). A stream's error comes after several timeouts if a running home drops a single object far down the list, after the stream has asked about it. The same holds if over 8,192 earlier objects have a silent or empty home and a second holder, and a later one has none.

**Cause.** A home is asked about all its objects again only when its link breaks. And a stream searches for 8,192 objects at a time, for 5 ticks each.

**Fix.** [The lookout](../failure-detector.md#revisited-a-long-calls-verdict-is-a-lookup) needs no search for a worker's object, so those with a second holder take no places. It also asks every home again, at least every 12 ticks.
A count of lost primaries in a home's pongs would spare most of those questions. It was not built, since a home on its owner's node sends no pongs of its own.
A job's objects still take turns at 8,192 searches, but only those that neither holder in the ref can serve.

**Test.** `test_a_long_stream_hears_in_time_of_a_loss_behind_many_objects_that_have_a_second_holder` and `LongStream.*`.

**Cost.** 17 bytes on the wire for each waiting object, every 3 to 12 ticks. A stream of a million that stands still takes 6% of a core on its node, and 2% on their home.
