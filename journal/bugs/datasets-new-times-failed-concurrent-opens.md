# New times for one directory made concurrent opens of a very large tree slow, and failed some

Status: fixed.

**How it showed.** A tester had 12 jobs open a cached tree of 120,000 directories twice each, while its top directory was touched every 20 ms. Opens took up to 75 s instead of 2.6 s, and some raised `SystemFailure` ("Resource temporarily unavailable"), against promises 10a and 10c.
It was a regression of the change that [gives directories their present times](datasets-directory-keeps-an-old-time.md).

**Cause.** The node held the tree's lock while it decoded the manifest and looked at every directory, though one had changed. A worker waits half a second for that lock. It then asked again with a full check, and failed after five tries.

**Fix.** The node compares the new times with its own record before it takes the lock. Under the lock it looks only at the directories that differ, and at those above them. In three of four runs, the tester's case now takes 2.2 to 2.7 s at the worst. In the other, beside other tests of datasets, it took 31 s and an open raised "kept changing", for which we did not find the cause.

**Test.** `test_the_node_looks_only_at_the_directories_whose_times_are_new`, which fails without the fix. The tester's case is too large for the suite.

**Cost.** A time that a tool has changed in the node's copy is left to the next check, as other changes are. The lock is still long if a hundred thousand directories get new times for each open. With a thread that touched all of them in turn, opens took up to 5.8 s and none failed.
