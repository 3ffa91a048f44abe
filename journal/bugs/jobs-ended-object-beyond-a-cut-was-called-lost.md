# An ended job's objects beyond a cut gave `ObjectLost`

Status: fixed.

**Who found it.** An independent tester (a model).

**How it showed.** Gets that had rightly raised `ObjectLost` during a cut went on doing so more than a timeout after `end_job` had returned.

**Cause.** The catalog told a share's followers of its job's end only if an heir had reported. It still heard the founder, so the heir on the reader's side, which did not know the job, heard nothing.

**Fix.** Every follower but the founder is told.

**Test.** `CatalogShares.EveryFollowerHearsOfTheEndOfAJobWhoseFounderIsHeard`.

**Cost.** None.
