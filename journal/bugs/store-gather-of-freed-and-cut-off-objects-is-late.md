# A gather of a freed object and one whose owner is cut off can fail late

Status: open.

**How it showed.** At the simulator's seed 502664, one in 69,000, a get had not ended after 1.04 `T`. It names a freed object that nearly fills the store, and a tiny one whose owner is cut off. It began behind other gets of the freed object.

**Cause.** Not found. The owner was probed in time and never answered, so `OwnerDied` was due at 0.9 `T`. The run ends at the violation, so it is not known whether the call would have ended at all. The next place to look is how `Gather::flush` takes a call whose objects have all failed out of the line for room.

**Fix.** None yet.

**Test.** `test_a_gather_of_a_freed_and_a_cut_off_object_fails_in_time`, which is expected to fail.

**Cost.** None.
