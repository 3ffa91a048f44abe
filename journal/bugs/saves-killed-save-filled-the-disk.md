# One killed save filled the disk for good

Status: fixed.

**Who found it.** An independent tester (a model), at 831657b4.

**How it showed.** On a disk with room for two saves and a half, no save succeeded after one was killed two thirds through.

**Cause.** Only a save that succeeded removed anything.

**Fix.** A save that finds the disk full revokes the tickets that nobody has locked, removes their packs, and tries again. A commit renames the same file as a revocation, so a living save whose lock is not seen fails, and commits nothing.

A second tester (a model) then filled the disk with the packs of a part that had succeeded. If there is still no room, a save now marks those as dropped, and removes them unless another may have taken them up. Their records still count.

**Test.** `test_no_killed_save_fills_the_disk`, `test_the_parts_of_a_save_that_never_ended_do_not_fill_the_disk`.

**Cost.** None. A bucket with a quota is not helped.
