# A push far behind one that waits for room does not notice that its object is lost

Status: open.

**How it showed.** By reading, and an independent review reproduced it. A push waits for room, and 64 small ones wait behind it. The owner of the next one is killed. That push raises `OwnerDied` only once the first has room, fails or is cancelled.

**Cause.** A destination [monitors the offers that wait](pushes-waiting-push-misses-a-loss.md), but a sender offers only a window of its queue: 64 objects at first, and 32 MiB. Offers that have failed out of turn still count toward it. Offers behind the first are also left unmonitored while the destination is short of heap.

**What was tried.** No fix was built. The window is what bounds the destination's memory, and a queue can have millions of entries. The sender would have to watch their owners and sweep their holders in steps, as a long gather does.

**Test.** `test_a_push_far_behind_one_that_waits_for_room_fails_when_its_owner_dies`, expected to fail.
