# A list of datasets can wait for a member, and then again for the catalog

Status: fixed.

**Who found it.** An independent tester (a model), with the promise check.

**How it shows.** `datasets.ls` raised `NodeUnreachable` after `1.2` to `1.7 T`, in about one run in four that had both datasets and faults of the catalog. It takes a member that is silent, and a catalog that falls silent later in the same call.
If the catalog comes back just before the deadline instead, the error can name sound members, and not the catalog.

**Cause.** The worker makes the list in steps. If no member has described some dataset, it asks the catalog again whether that was freed. That request gets a timeout of its own.

**What was tried.** The later steps no longer wait for members, and none is repeated after the deadline. That left the first of them, which still waits `0.8 T` for the catalog.

**Fix.** The worker gives that step only what is left of `0.9 T`, and two ticks at least. If it gets no answer, it raises, and names both the catalog and the members that have described nothing. We had thought that the node must be told when the call began.
If the catalog had come back just before the deadline, datasets that were put meanwhile were never asked for, and their sound homes were blamed. The members are now asked once more in any case. Only the promise check's profile `catalog` has shown that part.

**Test.** `test_a_list_has_one_timeout_for_a_silent_holder_and_a_silent_catalog`. It took `1.4 T`.
