# A drain of datasets can wait for a silent owner that has nothing to do with it

Status: open.

**How it showed.** An independent tester of the commands found it. The drain's target had to spill, and had a view of an object whose owner's node was frozen. The drain stood still for about `T`: it took 10.9 s instead of 1.4 s with the defaults.
With `--timeout 4 --patience 4` it raised `Timeout` in 3 of 3 runs. Nothing is lost, and the drain can be repeated.

**Cause.** By reading, it came with [the fix that takes pinned memory for cache](datasets-repair-passed-the-gate-beside-views.md). The target cannot tell a drain's order from a repair's, so it asks the owners of its copies to check their holders first. That round waits for the silent owner, and the drain does not count it as progress.

**Fix.** None has been tried. The earlier fix stays, since it prevents a loss. A keeper's order could say whether it follows a loss, as an offer does.

**Test.** `test_a_drain_of_datasets_does_not_wait_for_an_unrelated_silent_owner`, expected to fail.

**Cost.** None. Give a drain a `--patience` of at least twice `--timeout`, as the defaults do.
