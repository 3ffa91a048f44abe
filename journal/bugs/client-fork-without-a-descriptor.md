# Views that were lent with no descriptor to spare stayed pinned until the worker ended

Status: fixed.

**How it showed.** A worker at its `ulimit -n` forked three times with a view. After the children had ended and the object was freed, its room did not come back. No bytes were wrong or lost.

**Cause.** Each [loan](client-forked-childs-views.md) needed a descriptor, by which the parent learns of its end. One is made ahead, which covers the first fork. A loan that had none counted as held for ever, since the child may still be reading.

**Fix.** With no descriptor to be had, the token is a page of System V shared memory (`CountedPage`). The kernel counts the processes that have it, and the loan ends when only the parent does. The page is marked for removal at once, so it goes with its last process. If the system refuses that too, or the count cannot be read after `setuid` or from another IPC namespace, the loan still counts as held for ever, which is the safe side.

**Test.** `test_views_that_were_lent_with_no_descriptor_to_spare_come_back`, and `test_a_view_that_was_lent_with_no_descriptor_to_spare_keeps_its_bytes` for a grandchild and a child that runs no fork handlers. Once, three threads at the limit forked 612 times while they dropped and freed views: every child's bytes were right, the store emptied, and no segment was left.

**Cost.** One of the machine's `kernel.shmmni` segments for each such loan. A worker that is killed between making and marking one leaves an empty segment.

**Wrong guesses.** To offer one token to all such children would lend them every later view too, so a worker that stays at its limit would fill the store.

**Review.** An independent review found [wrong bytes after a change of IPC namespace](client-loan-ended-by-another-page.md). A child's bytes stayed right with `shmmni` at 0 and 1, `shmall` at 0, `shm_rmid_forced`, each of the three calls refused by seccomp, `ipcrm`, `setuid` in parent or child, and `exec`. Another user could not attach the page. Forty workers that were killed while they forked at the limit left no segment.
