# Dask's nanny killed a worker for sending a result

Status: fixed.
Reproducer: `dask_sending_a_result_kills_its_worker`

**How it showed.** A worker with an array of 55% of its limit was killed when another asked for it, and the scattered array was lost.

**Cause.** A put of 32 MiB or more copies through a mapping of the store, whose pages counted as the worker's resident memory until the put had ended.

**Fix.** Each slice leaves the resident set once it is written and hashed.

**Test.** `test_a_large_put_adds_little_to_the_resident_memory`.

**Cost.** One `madvise` for each slice. A put still adds up to 8 MiB for each of its threads, of which there are at most 16.

**Review.** An independent review read this code for races, and found nothing.
