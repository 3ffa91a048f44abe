# Readers whose views of one object overlapped kept a large put from its room
Status: fixed.
Reproducer: none; an independent review found it.

**How it showed.** Six workers read one small object in the middle of an empty store, again and again. A put of three quarters of the store raised `StoreFull`. Nothing was lost.

**Cause.** A read of a copy that was pinned already passed a closed gate, so the copy was never unpinned and could not be moved. And only a copy's last unpin counted as draining, so the gate never learned to wait for longer than its first 20 ms.

**Fix.** Such a read takes its turn while holes are being joined. For such a head, the end of a view of a copy that stays pinned also counts as draining, if the view began before the gate last closed. Views that began later say nothing, so brief readers of an object that another worker keeps for good do not make the gate ever more patient.

**Test.** `HotObject.*`, and `test_overlapping_readers_of_one_object_do_not_starve_a_large_put`.

**Cost.** Speed: a read can wait while room is being made for an earlier call, for about as long as the views in that call's way last. If one connection both keeps the object and reads it again and again, its views cannot be told apart, and readers may wait for half of the time until the put gives up.

**Wrong guesses.** The first fix had only the first half, and mended views of under 20 ms. To count every release would have held up all readers for an object that one worker keeps.

**Review.** An independent review saw `HotObject.IsMovedThoughItsViewsAreSlowAndAlwaysOverlap` fail without the fix. A connection that kept the object and read it ten times a second, beside a put that could not fit, waited for at most 0.02 s.
