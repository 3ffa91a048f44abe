# Every ProxyStore read failed once enough machines had vanished

Status: fixed.

**Who found it.** An independent tester (a model).

**How it showed.** Two machines of six vanished together, and later two more, one by one. Every read on the four that stayed then raised `NodeUnreachable`, until an operator removed the others.

**Cause.** A node guessed from a count of the members that were down whether it was on the smaller side of a cut, and so might miss an eviction. That count never fell.

**Fix.** A free is recorded in the catalog, so a node that reaches the catalog misses none. One that does not is out of touch if any member has gone down since, because a free can succeed on even the smallest side.
Retiring alone would not have done: the reads would still have failed for five minutes.

**Cost.** If the catalog's machine dies with a node on it, ProxyStore's reads raise until the catalog is back. Plain gets go on.

**Test.** `test_members_that_vanished_long_ago_fail_no_read`, `test_nodes_that_reach_the_catalog_hear_of_evictions_and_read_on`, `Members.OnlyThoseThatWentWithTheCatalogMakeANodeOutOfTouch`.
