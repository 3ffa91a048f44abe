# When most nodes drain at once, a drain can run for ten times its patience

Status: open.

**How it showed.** In the promise check's profiles `drains` and `churn`, with seed 5303 at 3039d905. Most of the nodes were draining, under cuts and with workers that went on putting. Eleven drains with a patience of 4 s took over the limit of 20 s, and up to 42 s.
Some then succeeded, and others raised `Timeout`. Nothing was lost. Earlier runs had one drain of 20.1 s.

**Cause.** Not traced. Something kept counting as progress. It may be the detached objects that a draining node's workers can now put, or copies that move among the few nodes that are left.

**Why it is open.** Since d214a9b0 only a new minimum of unconfirmed copies counts as progress, which may have fixed it. That is not yet shown. A drain's `timeout`, and SIGTERM's deadline, still end it.

**Test.** `test_drains_of_most_nodes_end_in_time`, expected to fail, and not run with the suite.

**Cost.** None.
