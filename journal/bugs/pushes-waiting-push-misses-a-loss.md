# A push that waits for room does not notice that its object is lost

Status: open.

**How it showed.** An independent review saw it by reading, and a second reproduced it. An object of 10 MiB is pushed to a node that has no room for it. Then its only holder is killed, or its owner's node. Four times `--timeout` later, `wait` has raised neither `ObjectLost` nor `OwnerDied`. Promise 3a gives a `get` those errors within `--timeout`, even while it waits for room. Of a push, 3e says only that it waits, but here it waits for room that it can never use.

**Cause.** The destination watches an object's owner and holders from `Arrivals::start_fetch`, which runs only once the object has room. The sender watches only the destination. A push never gives up waiting for room, so it waits for as long as the store stays full, and so do the pushes behind it.

**Fix.** None has been tried. An offer that waits for room would have to watch its owner, and search for a holder, as a get that waits for room does. Until then, give `wait` a timeout and cancel the push.

**Test.** `test_a_push_that_waits_for_room_fails_when_its_object_is_gone` is expected to fail, for both errors.

**Cost.** None.
