# A scatter whose staged copy was damaged raised OwnerDied about its own caller

Status: fixed.

**How it showed.** An independent check of the promises met it, with seed 3001 of the profile `scarce`. A bit flipped in a staged copy, and the caller was stopped for over `T`. The object failed with `OwnerDied` instead of `ObjectCorrupt` (1b). Nothing saved was lost.

**Cause.** The destination met the damage, and searched for another copy. That needs the owner, which was silent. The sender knew of the damage, but corrected only `ObjectLost`.

**Fix.** It corrects `OwnerDied` too.

**Test.** `Offering.AScatterWhoseStagedCopyWasDamagedIsCorruptThoughItsCallerWasSilent`. The tester's program passes.

**Cost.** None.
