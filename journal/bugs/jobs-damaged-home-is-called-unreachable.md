# A job's scatter calls its home unreachable when only the copy there is damaged

Status: fixed.

**How it showed.** Once, in [the promise check](../runs/promise-check-2.0.md#the-closing-passes): `scarce` with seed 5903, at 7b29aba4. A bit flipped in the home's copy during a detached scatter with three copies.
The scatter raised `NodeUnreachable`, with "it no longer has a copy", though the home answered. Promise 6a asks for `ObjectCorrupt`. Nothing was lost, since that object's ref was never given.

**Cause.** The damage is found after the second copy is made, so the object survives, and another node takes the home's place. `Commits::loss_of_home` then finds no record of the home. In a put that has lasted `T/2`, it takes that for a copy dropped in a silence.

**Fix.** A put notes the home's report of the damage, and lets that home give way, as a short put did.

**Test.** `test_a_scatter_does_not_call_a_home_with_a_damaged_copy_unreachable`.

**Cost.** None.
