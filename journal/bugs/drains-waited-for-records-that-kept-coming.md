# A drain failed while other nodes made jobs or freed objects, or behind one cut link

Status: fixed.

**Who found it.** An independent tester (a model).

**How it showed.** Every object had moved, and `drain` still gave up for one that did not exist. It took 300 jobs or frees a second on another node, or one cut link.

**Cause.** A drain waited for a moment at which its neighbours had confirmed every record of jobs and frees. New ones came faster than it retold them, and a neighbour beyond a cut link never confirms.

**Fix.** A draining node owes only the records that it had before, and those of its own workers (`Debt`). A neighbour that has not confirmed for `0.8 T` is let off, if another has.

**Test.** `EndedJobs.AndFreesThatKeepComingFromOthersHoldUpNoDrain` and `test_a_drain_ends_behind_one_cut_link`.
