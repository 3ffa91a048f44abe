# A drain evicts the last copies of an owner that is paused for long

Status: open.

**Who found it.** An independent tester (a model).

**How it shows.** A home dies while its owner's node is paused, so a reader's cached copies are the last. Another node gets SIGTERM, and its own last copy fits nowhere else. It evicts those copies, and 3 of 20 objects are lost (2c). The paused node had room for it.

**Cause.** A known last copy outranks a possible one, and only the silent owner could say which the cached ones are. That order came with 991dc85d, since [a dead driver's cache had stopped all drains](owners-silent-workers-cache-stopped-repairs.md).

**What was tried.** Since c9e5427a the drain first waits 12 s, which saves the tester's case. To wait for ever would lose the known last copy when the platform kills the node.

**Test.** `test_sigterm_evicts_no_last_copy_of_an_owner_that_is_paused_for_long`, expected to fail, in `make soak`.
