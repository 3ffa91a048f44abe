# A task takes refs from a pool's `imap` for their values

Status: fixed.

**Who found it.** An independent tester (a model).

**How it showed.** A task is given `enumerate(pool.imap(other_task, ...))` on a thread pool. It computes with the refs as if they were the values, with no error.

**Cause.** Since 8f02a683 an iterator is watched for refs only if it is made of a user's classes. Those of the standard library, Dask, Ray and Parsl are passed over.

**Fix.** The search for hidden refs reports every class that it meets, even those that it does not look into. That commit had narrowed [the stand-in for an iterator](client-task-was-given-a-stand-in.md) too far.

**Cost.** An iterator over objects of the standard library gets the stand-in too.

**Test.** `test_a_ref_from_imap_is_read_or_refused`.
