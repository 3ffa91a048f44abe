# Readers whose views of one object overlap can keep a large put from its room
Status: open.
Reproducer: none; an independent review found it.

**How it showed.** Six workers read one small object in the middle of an empty store, again and again. A put of three quarters of the store raised `StoreFull`. Nothing is lost.

**Cause.** A read of a copy that was pinned already passed a closed gate, so the copy was never unpinned and could not be moved.

**Fix.** Such a read now takes its turn while holes are being joined, which mends it for views that end within the gate's 20 ms. With views of 100 ms the gate opens first, and it never learns to wait longer, since only a copy's last unpin counts as draining. To count every release would hold up all readers for an object that one worker keeps for good; that was not built.

**Test.** `HotObject.ItsNextReaderWaitsWhileHolesAreJoined`. `test_overlapping_readers_of_one_object_do_not_starve_a_large_put` has the slow readers, and is expected to fail.

**Cost.** Speed: such a read can wait while room is being made for an earlier call.

**Review.** An independent review saw the unit test fail without the fix. While a put waited in vain for an object that one worker kept, no other read of that object took over 23 ms.
