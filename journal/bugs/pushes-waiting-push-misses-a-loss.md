# A push that waited for room did not notice that its object was lost

Status: fixed.

**How it showed.** An independent review saw it by reading, and a second reproduced it. An object of 10 MiB is pushed to a node that has no room for it. Then its only holder is killed, or its owner's node. Four times `--timeout` later, `wait` has raised neither `ObjectLost` nor `OwnerDied`. Promise 3a gives a `get` those errors within `--timeout`, even while it waits for room. Of a push, 3e says only that it waits, but here it waits for room that it can never use.

**Cause.** The destination watched an object's owner and holders only once the object had room, and the sender watches only the destination. A push never gives up waiting for room, so it waited for as long as the store stayed full, and so did the pushes behind it. A free went unnoticed too.

**Fix.** Every offer of a push that has no room yet waits on its owner and monitors its object, as a get does. If the first one fails, the next takes its place. A later one that fails is reported out of turn, with `Failed`, since the first may wait for ever. Offers behind the first are monitored only while the node has heap to spare. A push that has not been offered yet is not monitored: it waits its turn.

**Test.** `test_a_push_that_waits_for_room_fails_when_its_object_is_gone`, and the unit tests `WaitingPush.*`.

**Cost.** One new message. A destination polls the holder of each waiting offer every three ticks. An owner that is silent for a whole timeout now fails a waiting push, as it fails one that is under way.

**Review.** An independent review kept 24 pushes of two copies waiting, in four runs on real nodes. It paused senders, holders, the owner and the destination for `0.42 T`, drained or killed the home, and freed four objects out of turn. No push failed falsely, and the rest arrived in order. A push that [gave up its room got a new timeout](pushes-giving-way-renewed-a-timeout.md), which is fixed. One that is [not offered yet](pushes-far-down-a-queue-miss-a-loss.md) was fixed later.
