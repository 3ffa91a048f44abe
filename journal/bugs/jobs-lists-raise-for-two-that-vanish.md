# Lists raise after two machines vanish together, until they are removed

Status: fixed by [the catalog's record of shares](../whole-lists.md). Only a node with an open share in the job matters. `test_a_job_is_listed_after_two_machines_vanish_together` passes. The rest of this entry describes version 2.

**Who found it.** It is what remains of [a wider bug](jobs-lists-raised-after-two-crashes.md).

**How it shows.** Two members fall silent within about `T`, and close no connection. Older jobs with two copies cannot be listed, even after their repairs. The error's `results` has what the others hold.
Two crashes do the same if one of the two was a steward with both among its holders, though no single object may have been on both.

**Cause.** The others see exactly what they would if the two were cut off and still saving, as in `test_nothing_that_is_made_beyond_a_cut_is_left_out_in_silence`. No rule for lists can pass both tests.

**What was tried.** On paper, a majority of the unsettled lives could settle the rest, if a minority refused every put of a job. But the survivors of a wave that takes half of the machines would then save nothing until an operator came, which is worse than a list that raises.
