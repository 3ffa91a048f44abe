# A drain of datasets waited for a silent owner that had nothing to do with it

Status: fixed.

**How it showed.** An independent tester of the commands found it. The drain's target had to spill, and had a view of an object whose owner's node was frozen. The drain stood still for about `T`: it took 10.9 s instead of 1.4 s with the defaults.
With `--timeout 4 --patience 4` it raised `Timeout` in 3 of 3 runs. Nothing was lost.

**Cause.** It came with [the fix that takes pinned memory for cache](datasets-repair-passed-the-gate-beside-views.md). The target could not tell a drain's order from a repair's, so it asked the owners of its copies to check their holders first, and gave a silent owner the time to come back.

**Fix.** A keeper's order says whether a primary is missing. If none is, and the target has heard of no loss since its last round, the round passes over an owner that has been silent for two ticks.

**Not chosen.** No round at all for such an order. A keeper knows nothing of the holders of objects, so a drain beside a silent holder would then evict last copies that are safe today.

**Test.** `test_a_drain_of_datasets_does_not_wait_for_an_unrelated_silent_owner` and `Gated.AMoveWaitsForAnOwnerThatIsCheckingButNotForOneThatIsSilent`.

**Cost.** `KeepDataset` has a new field. The tester's drain takes 3.9 s with the defaults. If an owner is paused for more than two ticks during a drain, and the holder of its objects is lost as well, the drain can evict their cached copies, as any reader can.
A drain still waits for about `0.9 T` if a live owner is checking a silent holder, or if its target has heard of a loss.
