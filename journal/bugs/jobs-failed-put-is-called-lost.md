# A list can call the objects of a failed put lost

Status: open.

**Who found it.** An independent tester (a model), with the promise check.

**How it shows.** A scatter into a job times out or is cancelled while the catalog is away, as in a takeover. Its node then dies before it has reached the catalog.
`refs` raises `ObjectLost` for objects of that scatter, though the job has two or three copies and only one node has died. Nobody was given their refs, and nothing that was saved is lost. Accepting the loss ends the error.

**Cause.** Not traced in the source. It seems that the failed put's copies are dropped at once, while its free waits for the catalog and dies with the node. Their holders have logged the numbers, so the heir takes them for saved.
With the catalog up, the list was exact. Of about 30 scatters that timed out, 28 objects were called lost before homes forwarded their copies, and 79 since, in one run each.

**Test.** `test_a_list_calls_nothing_lost_that_a_failed_scatter_has_dropped`, expected to fail.
