# A put from tmpfs can mix the bytes of a writer that it cannot see

Status: open.

**How it shows.** It is what remains of [a wider bug](datasets-put-mixed-a-mapped-writers-bytes.md), which a test found. A writer with a mapping keeps going back to the same bytes, in step with the put's readings. It is the caller's own thread, another user's process, or in another container.
The put saves the files as they never were together, as `cp` would.

**Cause.** tmpfs changes no time for such a write, and `/proc` does not show the caller whether that writer ran.

**What was tried.** To refuse every file whose lease does not rule out a writer [was built](datasets-writer-in-step-with-the-hashing.md). It refuses every file in tmpfs that is another user's or that the caller has open, and still misses some writers.

**Test.** `test_a_put_whose_unseen_writer_keeps_step_is_of_one_moment`, expected to fail.
