# Scatters to one stalled node could hold up those to others

Status: fixed.

**How it showed.** An independent check of the promises found it. On a node of 64 MiB with no spill directory, three workers each scattered 15 MiB to a node that was frozen, or full. A fourth worker's scatter to a healthy node waited for `T`, or for `--full-timeout` (5b). Nothing is lost. A call stages at most 256 MiB, so an empty store of 64 GB needs over a hundred such calls.

**Cause.** Staging takes at most half of the available room, and all destinations share that half. Only within one call is a stalled destination's part limited.

**Fix.** A call that has no batch on its way may stage a small one until staging takes three quarters of the room. Each stalled call takes only a batch or two of that, which is usually 1 MiB each. With a spill directory, [staged objects are spilled](store-staged-objects-were-pinned.md) as before.

**Test.** `test_scatters_to_a_frozen_node_hold_up_none_to_another`.

**Cost.** Beside such stalled calls, a scatter sends a batch or two at a time, and an object of over a sixteenth of the store still waits. Nodes that scatter to each other with many workers have less room to receive. That was the reason not to do this earlier, but a deadlock of theirs is now [broken](store-puts-to-others-deadlock.md).
