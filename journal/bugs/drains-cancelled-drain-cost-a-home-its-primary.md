# A drain that was cancelled during a scatter could cost the home its primary

Status: fixed.

**Who found it.** The simulator, with seed 9000073872.

**How it showed.** A scattered object ended as cache on its home, with its primary on another node. Nothing was lost, but promise 2a was broken.

**Cause.** The owner's question about the object waited in the home's queue, behind the object itself. The home declined it while draining, and sent that refusal only when the object had landed, after the drain was cancelled. So it stored a primary, and in the same breath told the owner to move it.

**Fix.** A promotion that was declined for a drain is looked at again if the drain is over when its turn comes.

**Test.** `Handover.ACancelledDrainRefusesNoPromotionThatWaitedBehindItsScatter`.

**Cost.** None.
