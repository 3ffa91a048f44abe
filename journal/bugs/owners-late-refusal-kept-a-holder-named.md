# `locations` named a dead holder for too long if a cut delayed its refusal

Status: fixed.

**How it showed.** The simulator's seeds 2000015851, 2000016386 and 2000037328 failed at b991199e. A holder was killed and cut off, so its dials were refused only once the cut had healed. `locations` still named it after 1.5 of `--timeout`, which breaks promise 6b. Nothing was lost.

**Cause.** A primary whose node has only refused is named for 12 to 16 ticks more, since a firewall may refuse for a moment. That time began at the refusal, however long the node had been silent before.

**Fix.** The time runs from the probe that the refusal ended.

**Test.** `Refusals.APrimaryWhoseNodeRefusesAfterASilenceGetsNoNewTimeout`.

**Cost.** None.
