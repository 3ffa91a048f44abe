# A Dask key that was used again was served with its former value

Status: fixed.
Reproducer: `dask_reused_key_is_served_from_its_old_snapshot`

**How it showed.** A task silently got version 1 of a model whose key held version 2. Once, a program that reused a key for an array of another shape
met mismatched shapes.

**Cause.** Three steps assumed that a key names the same value before and after a wait. A snapshot that was finished late overwrote the new value's.
An offer of several keys named snapshots from before its later ones were made. And a fetch that was cancelled and then wanted again delivered what it
had read before.

**Fix.** Each wait watches its keys, and discards its work for any that Dask has released meanwhile. An offer looks its snapshots up last. A fetched
snapshot is kept only if Dask holds that very value.

**Test.** `test_a_key_that_is_used_again_is_not_served_from_its_former_snapshot`, `test_a_fetch_that_outlasts_its_key_does_not_give_the_former_value`.
Both give an array of the wrong shape without the fix.

**Cost.** A fetch that was cancelled and resumed is made again. Dask's own transfers resume a cancelled fetch in the same way, which Plasmid does not
change.

**Review.** An independent review reused one key about 300 times, by scatters and tasks, while fetches were cancelled, and met no old value. The tests
also pass with Dask 2025.1.0.
It also found a bug of Dask's own, which plain workers show alike: a scatter to a worker that still has a cancelled fetch of that key under way is
dropped, and its readers wait for ever.
