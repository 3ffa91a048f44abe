# A full node was killed when it returned from a pause in which it missed many frees

Status: fixed.

**How it showed.** An independent tester of the core found it. A node with 100 MiB of heap held 750,000 objects of one owner, and was stopped while the owner made 1,200 calls of `free`. The kernel killed it just after the thaw.

**Cause.** An owner keeps only 1,024 batches of frees for a silent holder, and then asks it to report all its copies. The holder listed them all at once, in a vector that doubled.

**Fix.** The same change as for [the long passes after a cancelled drain](store-long-passes-after-a-cancelled-drain.md): copies are listed for reports in steps.

**Test.** `LongLeases.AllAreReportedAgainInStepsAndNoneIsRenewedBeforeItsTurn`. The tester's case passes.

**Cost.** None.
