# A drain of datasets can wait for a silent owner that has nothing to do with it

Status: fixed.

**How it showed.** An independent tester of the commands found it. The drain's target had to spill, and had a view of an object whose owner's node was frozen. The drain stood still for about `T`: it took 10.9 s instead of 1.4 s with the defaults.
With `--timeout 4 --patience 4` it raised `Timeout` in 3 of 3 runs. Nothing is lost, and the drain can be repeated.

**Cause.** By reading, it came with [the fix that takes pinned memory for cache](datasets-repair-passed-the-gate-beside-views.md). The target cannot tell a drain's order from a repair's, so it asks the owners of its copies to check their holders first. That round waits for the silent owner, and the drain does not count it as progress.

**Failed attempt.** A keeper's order said whether a primary was missing. If none was, the round passed over an owner that had been silent for two ticks. The drain then took 3.9 s with the defaults, and 1.5 s with `--timeout 4`.
But a keeper knows nothing of the holders of objects. With their home killed and their owner paused for `0.6 T`, the drain evicted the last copies of all 20 objects, in 3 of 3 runs. Without the change it lost none in 3, so it was undone.
A tester found the same loss, and `test_a_drain_evicts_no_last_copy_of_an_owner_that_is_only_paused` now guards against it. Holding no round at all for such an order would lose the same copies.

**Fix.** The target [holds back only the silent owner's copies](owners-repair-outwaited-an-owner.md), and makes room from the rest without waiting.

**Test.** `test_a_drain_of_datasets_does_not_wait_for_an_unrelated_silent_owner`.

**Cost.** None.
