# A put that could not make its copies still counted against the quota for a moment

Status: fixed.

**How it showed.** An independent tester of the store found it. With `--quota 8MiB`, a put of 5 MiB with `copies=2` raised `StoreFull`, since the other node was at the quota. The same put with one copy, straight after, was refused too, in up to a third of the tries.

**Cause.** The failed object was freed by a request that went to the node and back to the owner's thread. The next put overtook it.

**Fix.** The owner frees it directly, as after any other failed put, so the order to drop it precedes the next put.

**Test.** `test_a_put_that_could_not_make_its_copies_leaves_its_quota_to_the_next`.

**Cost.** None.
