# An owner left a draining node's copy out of a list that it called complete

Status: fixed.

**How it showed.** The fuzzer of the directory found it, in a run of the suite: "it leaves out no holder".

**Cause.** Since [a drain's question records nothing that takes heap](store-last-copies-killed-their-owner.md), such a copy was unknown until its holder's report came. That also held for owners in workers, whose heap is not limited.

**Fix.** Only an owner that may decline copies leaves them to the report.

**Test.** `Inspection.AnOwnerWhoseHeapIsNotLimitedRecordsTheAskersCopyAsAThird`. The fuzzer's input passes.

**Cost.** None.
