# A dataset's primary that is larger than every hole above it can keep an object from fitting

Status: fixed.

**How it showed.** Found by reading [the fix for small primaries](datasets-small-outputs-cut-up-the-store.md). In a store of 32 MiB, a primary of 14 MiB has 9 MiB free on each side. A put of 16 MiB raises `StoreFull`, against promise 9c.

**Cause.** A dataset moves by being copied to a hole that takes all of it, so that it has a sound copy at every moment.

**What was tried.** Copying was built, and covers primaries that fit a hole. Sliding a dataset over its own room, as objects are moved, was weighed and not built.
It would remap the files of what may be a last copy, while no peer can read it and no failure can be undone. That risks data to spare an error.

**Test.** `test_a_primary_that_is_larger_than_every_hole_makes_way`.

**Cost.** None. Nothing is lost. `plasmid drain` moves the primary to another node.

**Later fix.** The object is [paged](../fragmentation.md) around the primary, and datasets no longer move at all.
