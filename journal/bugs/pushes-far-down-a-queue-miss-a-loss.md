# A push far behind one that waits for room did not notice that its object was lost

Status: fixed.

**How it showed.** By reading, and an independent review reproduced it. A push waits for room, and 64 small ones wait behind it. The owner of the next one is killed. That push raised `OwnerDied` only once the first had room, failed or was cancelled.

**Cause.** A destination [monitors the offers that wait](pushes-waiting-push-misses-a-loss.md), but a sender offers only a window of its queue: 64 objects at first, and 32 MiB.

**Fix.** A push ends only when all its objects have arrived or failed, so one that can still arrive is reason enough to wait. Once a push has waited for a tick, the sender has the destination monitor its last object. If that fails, the sender names those before it, up to 4,096 at a time, until one does not fail or the push has ended.
The verdict is the destination's, since the sender may be cut off from an owner that the destination can reach. The number of monitored objects is bounded, so [a push behind thousands of others](pushes-behind-thousands-miss-a-loss.md) is still late.

**Test.** `test_a_push_far_behind_one_that_waits_for_room_fails_when_its_objects_are_gone`, `FarDown.*` and `Monitored.*`.

**Cost.** Two new messages, `Monitor` and `MonitorFailed`. A destination polls the holder of one object of each push that is not yet offered. An owner that is silent for a whole timeout now fails such a push, as it fails one that has been offered.

**Wrong guesses.** That every object of a queue of millions would have to be watched.
