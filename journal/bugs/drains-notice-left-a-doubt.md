# A node that left with notice left its job in doubt for good

Status: fixed.

**Who found it.** An independent tester (a model).

**How it showed.** Every object could be read, yet `refs` raised `ObjectLost` and the job could not be saved. It took a worker that kept putting or held a draft until the node's 25 s were over, or a SIGTERM while the catalog restarted. A plain `helm upgrade` brings the second about.

**Cause.** A share closes only while no number is outstanding, and the node never stopped taking puts. It also counted its records as handed on from the instant at which its connection to the catalog broke, and so dropped closings, testimony, frees and ends.

**Fix.** A departure ends with [one fixed step](../last-step-of-a-stop.md). The node fails its open puts, refuses later ones, and waits for the catalog to record the closings. It gives up on the catalog only when a call would, and then hands its last requests to other members.

**Test.** `test_a_worker_that_keeps_writing_leaves_no_doubt`, `test_nodes_that_leave_while_the_catalog_is_away_leave_no_doubt` and `CatalogShares.AFarewellClosesTheLeaversSharesAndAnswersForItAsAWitness`.

**Cost.** A task has 24.5 s after the signal to save its result, where it had 25. A stop or a drain without the catalog takes up to `0.8 T` longer. Three new kinds of message.
