# A freed object comes back if all that heard of its free crash together

Status: open.

**Who found it.** The design of [frees](../jobs.md#state), and then a test.

**How it shows.** A holder is cut off during a free. The caller's node and the recorders then crash together, and the holder serves the object for good. By reading, the same follows if the [records overflow](../../docs/queues.md).

**Cause.** Frees are kept only in memory, so no trace of this one is left.

**What was tried.** No fix was built. It would take a record on disk, or a free that raises while any member is down.

**Test.** `test_a_free_outlasts_the_crash_of_all_that_heard_it`, expected to fail.
