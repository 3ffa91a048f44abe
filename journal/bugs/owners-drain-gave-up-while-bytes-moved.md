# A drain gave up on a large object that was moving at full speed

Status: fixed.
Reproducer: `owner_drain_gives_up_while_bytes_move`

**How it showed.** An object that took longer than `--patience` to copy made the drain raise `Timeout`.

**Cause.** Only a fall in the number of primaries counted as progress.

**Fix.** The destination tells the owner once a tick how far it has got, and the owner tells the draining node. Only a new best for an object counts,
so a transfer that fails again and again does not keep a drain alive.

**Test.** `test_a_drain_waits_for_one_large_object_that_is_moving` and `Handover.MovingTheSameBytesAgainIsNoProgress`.

**Cost.** One small message a tick for each queue of placements that is moving.

**Wrong guesses.** The draining node's own count of sent bytes will not do. Readers raise it, and the bytes often come from another holder.

**Review.** By reading, hashing counts as progress too. Drains of 400,000 small objects, and of 100,000 that were mostly spilled, did not give up.
