# A home that is cut off during a job's scatter drops its copy

Status: open.

**How it showed.** In the promise check's profile `jobs`, with seed 5508 at b893280c. Two scatters with several copies returned while their home was cut off, and a get on that home then raised `ObjectLost`, against promise 6a.

**Cause.** Not traced, but [rule P1](../jobs.md#rules) does this, so it came with the commit. The put counts on other nodes instead, and the home drops a copy that was never committed.

**Why it is open.** Such a put should probably raise. The simulator excuses the drop.

**Test.** `test_a_home_that_is_cut_off_during_a_scatter_keeps_its_copy`, expected to fail, and not run with the suite.

**Cost.** None.
