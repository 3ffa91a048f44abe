# When most nodes drain at once, a drain can run for five times its patience

Status: open.

**How it showed.** In the promise check's profiles `drains` and `churn`, with seed 5303 at 3039d905. Most of the nodes were draining, under cuts and with workers that went on putting. Eleven drains with a patience of 4 s took over the limit of 20 s, and up to 42 s.
Some then succeeded, and others raised `Timeout`. Nothing was lost. Earlier runs had one drain of 20.1 s.

**Cause.** Not traced. Something kept counting as progress. It may be the detached objects that a draining node's workers can now put, or copies that move among the few nodes that are left.

**Why it is open.** Since d214a9b0 only a new minimum of unconfirmed copies counts as progress. Both profiles then passed with the seeds 5303 to 5305, 5401 and 5403, and we closed this too soon.
An independent run with seed 5503, at 77c31ee8, had seven of eight nodes draining. Two drains succeeded after 20.6 and 21.4 s, and 6 s after the last cut had healed, with the links nearly idle. Five ended within the same second, so they probably waited for one thing, which was not found.
A copy that a worker frees also makes a new minimum, which may be what kept them from timing out. A drain's `timeout`, and SIGTERM's deadline, still end it.

**Test.** `test_drains_of_all_nodes_but_one_end_in_time`, expected to fail, and not run with the suite.

**Cost.** None.
