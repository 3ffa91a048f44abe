# A long stream can still be late if a loss is not that of a whole home

Status: open.

**How it showed.** By reading, after [the fix for a home that restarts](transfer-long-stream-finds-a-loss-late.md). A stream's error comes after several timeouts if a running home drops a single object far down the list, after the stream has asked about it. The same holds if over 8,192 earlier objects have a silent or empty home and a second holder, and a later one has none.

**Cause.** A home is asked about all its objects again only when its link breaks. And a stream searches for 8,192 objects at a time, for 5 ticks each.

**Fix.** None yet. Repeating the sweep for as long as the stream lasts would mend the first case, at a cost to the home that grows with the length of the list times its readers. A home could instead count the primaries that it loses, and say so in its pongs.

**Test.** `test_a_long_stream_hears_in_time_of_a_loss_behind_many_objects_that_have_a_second_holder`, which is expected to fail.

**Cost.** None.
