# A put from tmpfs can mix two moments of a writer that it cannot see

Status: open.

**Who found it.** An independent review. It is what remains of [a wider bug](datasets-put-mixed-a-mapped-writers-bytes.md).

**How it shows.** A writer has two files in tmpfs mapped, and returns to the same bytes before each of the put's readings. The put saves the files as they never were together. The writer must be another user's, in another container, or a thread of the caller.

**Cause.** A write through a mapping changes no time in tmpfs, and `/proc` does not show such a writer.

**What was tried.** [No call tells it from a frozen one](datasets-writer-in-step-with-the-hashing.md). That entry has the attempts.

**Test.** `test_a_put_whose_unseen_writer_keeps_step_is_of_one_moment`, expected to fail.
