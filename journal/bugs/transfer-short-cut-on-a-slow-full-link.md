# A cut of just under half a timeout can give an error on a link that is slow and full

Status: open.

**How it showed.** In the promise check's profile `slow`, [with seed 2830](../runs/promise-check-1.1.md#the-violations-at-3889bf4), a gather raised `OwnerDied` for 25 of its 50 objects, whose owner was healthy. The owner's node had been cut off for `0.47 T`, where `T` is `--timeout`. The error came `0.8 T` after the cut began, and 1.16 s after it healed.
The owner's link of 5 Mbit/s was full before and after the cut, and no host stalled. It was the only violation in that run's 28 faults. Nothing was lost.
It showed again [with seed 4103](../runs/promise-check-1.1.md#the-final-code), at the same times, when the reader's node was the one that was cut off. That run was not traced.

**Cause.** The profile was run with every ping, pong and dial traced, and with single cuts of `0.47 T` as its only fault. In 538 cuts a healthy party failed four times, in three ways.
1. The path was short until the cut healed, so it had no spare. A new probe link's `Hello` then took 3 ticks behind all that had waited, and no time was left for its ping.
2. The cut came just after a probe link had been made, and before the spare. No slow pong had yet earned the party the time of a long path, and its proof came under a tick too late. This happened twice.
3. An owner's pong had already waited for 7 ticks in a queue when the cut began, so the cut ended after the owner had failed.

**Fix.** The first two are fixed. A slow `Hello` on a probe link that has just broken gives the time that one on the usual link does. Any slow `Hello` on a probe link earns what a pong of that length would.
The third is left. The node's own pong did come after 7 ticks, but so it does when a node thaws, and its owner may be frozen. More time would then make that error late.

**Test.** `FirstDial.AProbeLinkThatIsDialedIntoTheQueueAfterACutHasTimeForItsPing` and `FirstDial.SlowProbeLinksGiveLessThanATimeoutFromTheirHellos`. For what is left, `test_a_short_cut_on_a_slow_and_full_link_gives_no_error`, which is expected to fail. It needs root and the whole profile, so the suite does not run it. The seed fixes the faults but not the timing, so a pass proves no fix.

**Cost.** After a slow `Hello` an error can come two ticks later, which is still in time. If a cut has also broken the probe link, a frozen owner's can be late, as [behind a cut dial](transfer-frozen-owner-behind-a-cut-dial.md).

**Since then** the spare [has been removed](../failure-detector.md). The 538 cuts were not repeated without it.
