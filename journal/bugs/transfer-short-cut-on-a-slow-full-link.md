# A cut of just under half a timeout can give an error on a link that is slow and full

Status: open.

**How it showed.** In the promise check's profile `slow`, [with seed 2830](../runs/promise-check-1.1.md#the-violations-at-3889bf4), a gather raised `OwnerDied` for 25 of its 50 objects, whose owner was healthy. The owner's node had been cut off for `0.47 T`, where `T` is `--timeout`. The error came `0.8 T` after the cut began, and 1.16 s after it healed.
The owner's link of 5 Mbit/s was full before and after the cut, and no host stalled. It was the only violation in that run's 28 faults. Nothing was lost.

**Cause.** Not traced, since no packets were recorded. The symptom is that of [a short cut on a long path](transfer-short-cut-on-a-long-path.md): few ticks are left when the cut heals, and on a full link each round trip waits behind payload.

**Fix.** None for what is left. The spare connection, connections that are kept through a cut, and the congestion window were tried, and have stayed. With them `slow` had no violation in 174 cuts when cuts were its only fault, and the reproducer for a long path is sound. This run shows that they are not enough.

**Test.** `test_a_short_cut_on_a_slow_and_full_link_gives_no_error`, which is expected to fail. It needs root and the whole profile, so the suite does not run it. The seed fixes the faults but not the timing, so a pass proves no fix.

**Cost.** None.
