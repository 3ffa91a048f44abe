# A task takes refs from a pool's `imap` for their values

Status: open.

**Who found it.** An independent tester (a model).

**How it shows.** A task is given `enumerate(pool.imap(other_task, ...))` on a thread pool. It computes with the refs as if they were the values, with no error.

**Cause.** Since 8f02a683 an iterator is watched for refs only if it is made of a user's classes. Those of the standard library, Dask, Ray and Parsl are passed over.

**What was tried.** Before that commit this raised `TypeError`, but [the stand-in for an iterator changed other answers](client-task-was-given-a-stand-in.md). No further fix was built. A list in the iterator's place avoids it.

**Test.** `test_a_ref_from_imap_is_read_or_refused`, expected to fail.
