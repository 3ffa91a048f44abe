# A job's scatter calls its home unreachable when only the copy there is damaged

Status: open.

**How it showed.** Once, in [the promise check](../runs/promise-check-2.0.md#the-closing-passes): `scarce` with seed 5903, at 7b29aba4. A bit flipped in the home's copy during a detached scatter with three copies.
The scatter raised `NodeUnreachable`, with "it no longer has a copy", though the home answered. Promise 6a asks for `ObjectCorrupt`. Nothing was lost, since that object's ref was never given.

**Cause.** Not traced.

**Test.** None but the promise check, which does not repeat a run exactly.
