# When most nodes drain at once, a drain can run for ten times its patience

Status: fixed.

**How it showed.** In the promise check's profiles `drains` and `churn`, with seed 5303 at 3039d905. Most of the nodes were draining, under cuts and with workers that went on putting. Eleven drains with a patience of 4 s took over the limit of 20 s, and up to 42 s.
Some then succeeded, and others raised `Timeout`. Nothing was lost. Earlier runs had one drain of 20.1 s.

**Cause.** Not traced. Something kept counting as progress. It may be the detached objects that a draining node's workers can now put, or copies that move among the few nodes that are left.

**Fix.** Since d214a9b0 only a new minimum of unconfirmed copies counts as progress. Both profiles have since run with the seeds 5304, 5305, 5401 and 5403, and no drain was late. That is the only evidence, since the first failure was never traced.

**Test.** `test_drains_of_most_nodes_end_in_time`, in `make soak`.

**Cost.** None.
