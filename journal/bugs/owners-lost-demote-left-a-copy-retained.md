# A drained node kept a former last copy if one message was lost
Status: fixed.
Reproducer: none; an independent review suspected it, and another reproduced it on a simulated clock.

**How it showed.** A drained node retained a cached copy that had become the last. The owner saved the object elsewhere, and its `Demote` was lost with a connection.
The copy then took readers' room until the next drain, a cancel or a free, against promise 8b.

**Cause.** Only that `Demote` made the node ask about the copy, and an owner sends it once.

**Fix.** A draining node with no open drain asks by itself about each copy that it retains, in the usual two rounds, until the object is saved elsewhere.

**Test.** `LastCopies.ADrainedNodeLetsGoOfOneWhoseDemoteIsLost`.

**Cost.** If it asks before the repair is done, it asks again only after `T`, so the room can come back up to `T` later than before. This fix has had no independent review.
