# A displaced node exited with the only copies

Status: fixed.

**Who found it.** An independent tester (a model).

**How it showed.** The only node of a cluster was paused, and a replacement took its name. When it resumed, it drained to nobody and exited, and 20 of 20 objects were lost.

**Cause.** The view has one member for each address, so the node saw no other member, and took that for leave to go. `--drain-time` would have had the same effect.

**Fix.** A departure that nobody has asked for never leaves a last copy, and a displaced node never counts as having had no other member. It cannot hand copies to its successor, so it stays until a third node takes them.

**Test.** `Departures.ThatNobodyAskedForLeaveNoLastCopy`.

**Cost.** None.
