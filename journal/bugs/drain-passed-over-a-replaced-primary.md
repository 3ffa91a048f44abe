# A drain passed over the copy that had replaced a damaged primary

Status: fixed.

**How it showed.** In the simulator's seed 22548, at ac720bc9. A drain succeeded while an object had two of its three primaries elsewhere, against promise 8a.

**Cause.** A primary was found damaged during the drain, which ended its handover. A worker then read the object again. Copies that are read during a drain get no handover, or a busy reader could keep it from ending.

**Fix.** A draining node notes the primaries that it drops as damaged, and hands over each that is back.
One that does not come back is a lost copy, as after a crash, and the drain does not wait for its repair: the node has nothing to give, and if that was the last copy the wait would never end.

**Test.** `Handover.ADrainHandsOverACopyThatWasReadInPlaceOfADamagedPrimary`. At ac720bc9 the seed fails, and passes with this change alone.
