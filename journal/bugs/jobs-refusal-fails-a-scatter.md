# One refused dial failed a job's scatter

Status: fixed.

**How it showed.** In [the promise check](../runs/promise-check-2.0.md), scatters of detached objects raised `NodeUnreachable` though no cut had lasted `T/2`. The records seemed to blame a short cut beside resets, or beside a second cut.
With only cuts and resets as faults, seed 5803 of `detached` gave two more. Both had two copies, and failed within 140 ms of the moment when their home's firewall began to answer with resets. The record shows that as a cut.

**Cause.** A directory takes a holder for dead on one refused dial, or on the view's word, since a needless repair harms nobody. [The commit that waits for the home](jobs-cut-off-home-drops-its-copy.md) used that opinion as a verdict.
It was the third time that a call [believed](transfer-brief-refusal.md) a [refusal](transfer-long-put-believed-a-refusal.md).
Our wrong guess was the failure detector, which had failed nobody.

**Fix.** The commit waits for such a home until the failure detector has failed it, counting from the start of the put.

**Test.** The simulator's case `home_refuses_during_a_scatter`. Without the fix 8 of 1,500 seeds of `job-cases` failed, and with it none. It is also a planted bug.
The simulator had no firewall that refuses, and its check of further copies excuses a break of any length.

**Cost.** If the home is killed during the commit, the scatter raises after `0.9 T`, and not at once.
