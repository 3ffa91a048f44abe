# A gather of a freed object and one whose owner is cut off can fail late

Status: fixed.

**How it showed.** At the simulator's seed 502664, one in 69,000, a get had not ended after 1.04 `T`. It names a freed object that nearly fills the store, and a tiny one whose owner is cut off. It began behind other gets of the freed object.

**Cause.** The call was late, not hung. It waited for room, and this seed lets it have only one slice of three reads open. The tiny object kept the first slice open until 0.9 `T`. A read that waits for room sends no grant, so it hears of a free only from a poll of the holder, and each later slice waited anew for its first poll. With the default settings this takes over 131,072 open reads on the node, or a node that is short of heap.

**Fix.** A slice that opens once the call is older than a poll's interval asks the holders at once (`Gather::poll_if_late`). Such a slice still takes a round trip.

**Test.** `GatherInLine.AsksAtOnceAboutTheObjectsOfASliceThatOpensLate`, and `test_a_gather_of_a_freed_and_a_cut_off_object_fails_in_time` for the seed.

**Cost.** One more question, in a batch, for each object of such a slice.

**Wrong guesses.** That `Gather::flush` left a call whose objects had all failed in the line for room, and that `Found.is_unsure` had a part in it.
