# A list can call the objects of a failed put lost

Status: fixed.

**Who found it.** An independent tester (a model), with the promise check.

**How it shows.** A scatter into a job times out or is cancelled while the catalog is away, as in a takeover. Its node then dies before it has reached the catalog.
`refs` raises `ObjectLost` for objects of that scatter, though the job has two or three copies and only one node has died. Nobody was given their refs, and nothing that was saved is lost. Accepting the loss ends the error.

**Cause.** The failed put's copies are dropped at once, while its free waits for the catalog and dies with the node. Their holders have logged the numbers, so the heir takes them for saved.
With the catalog up, the list was exact. Of about 30 scatters that timed out, 28 objects were called lost before homes forwarded their copies, and 79 since, in one run each.

**Fix.** A witness strikes from its log each number that it is told to drop. Such a number is freed, so no list needs it. The same runs now list 24 to 32 whole objects of failed scatters, as [the documents allow](../../docs/jobs.md), and none as lost.

**A second way.** A put that lacks witnesses has its numbers published, or logged by members that have no copy. If it failed then, its copies went at once, and those members were never told. That was found by reading, and a unit test then showed it.
Telling them would not do, since they may be out of reach. So a failed put's objects that have been called saved are freed like any others: the catalog records the free, and only then do the copies go.

**Test.** `test_a_list_calls_nothing_lost_that_a_failed_scatter_has_dropped`, and `Forwarding.AListCallsNothingLostThatOnlyAWitnessOfAFailedPutRemembers`.
