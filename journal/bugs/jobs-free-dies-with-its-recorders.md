# A freed object came back if all that heard of its free ended together

Status: fixed, by [the catalog](../jobs-in-the-catalog.md).

**Who found it.** The design of [frees](../jobs.md#state), and then a test. An independent tester (a model) showed it with SIGTERM, and for a job's end.

**How it showed.** A holder was silent during a free. The caller's node and the recorders then crashed together, or all other nodes were stopped, and the holder served the object for good.

**Cause.** Frees were kept only in memory, so no trace of this one was left. The holder saw exactly what it would if there had been no free, and then it had a last copy that it must serve.

**What was tried.** No fix is possible in memory. A node could outstay its SIGTERM for its frees, but the last nodes of a cluster would then never stop once any machine had vanished.

**Fix.** The catalog records each free and each end on disk before anything is dropped, and a holder that returns asks it.

**A lead that this may explain.** In a tester's run with a rack's outage, freed objects were listed nine times, and one was served. That run was not kept, so its cause is not proved.
Lists then came from stewards, and a returning founder was the steward again before any recorder had taught it what it had missed. A list is now the catalog's saved numbers less its freed ones, so no node's memory can add to it.

**Tests.** `test_a_free_and_an_end_outlast_the_crash_of_all_that_heard_them`, `test_what_was_freed_during_a_racks_outage_is_neither_listed_nor_served`, `RecordedFrees.OutlastEveryProcessThatHeardOfThem`.
