# Idle streams of local objects kept their node busy, and made an error late

Status: fixed.

**How it showed.** `test_a_stream_in_parts_yields_each_object_and_has_one_timeout` failed in 3 of 32 runs, with `OwnerDied` after up to `1.15 T` and no wait for a core. It was first seen during work on other bugs. The node spent half its time on the test's 19 idle streams, in rounds of 50 to 490 ms every fifth tick.

**Cause.** A long stream monitors 4,096 of its later objects at a time, in turn, to notice a loss early. It did so for objects that were already on its node, for which that finds nothing. A tick that a long round swallows is not made up for.

**Fix.** The turns leave out objects that are here. Their owners are still watched.

**Test.** `test_idle_streams_of_local_objects_cost_their_node_little`. The first test then took at most `0.92 T` in 36 runs.

**Cost.** None.

**What was left alone.** Each long stream of objects on other nodes still takes a few milliseconds every fifth tick. Dozens of those on one node, with a `--timeout` of a second or two, can still [delay an error](transfer-long-stream-behind-many-searches.md).
