# A call that waited for the room of a large dropped draft raised StoreFull

Status: fixed.

**How it showed.** An independent tester dropped a draft of 2 GiB and created another, with a `--full-timeout` of about a second (3e, 9a). At the default it would take a draft of about 50 GiB. [The rests between slices](client-seals-slowed-other-workers.md) had halved that size.

**Cause.** The room is released only when all of it has new pages, and that work counted as no progress.

**Fix.** Each slice that gets its pages counts as progress, as a block of a transfer does.

**Test.** `test_a_call_waits_for_as_long_as_a_dropped_draft_is_given_new_pages`.

**Cost.** None.
