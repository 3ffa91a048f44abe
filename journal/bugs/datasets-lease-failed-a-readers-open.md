# A node that waited to remove an open dataset made its reader's opens fail

Status: fixed.

**How it showed.** By an independent review. A dataset was still open after its connection had been closed and its name freed, which promise 10f allows. An `open` of one of its files with `O_NONBLOCK`, as `grep -r` makes, then failed now and then with `EAGAIN`.

**Cause.** In each beat the node [looked for open files](store-datasets-take-uncounted-memory.md) by taking a lease on each. An open that meets a lease must wait, or fail.

**Fix.** The node looks only once no worker has the dataset open.

**Test.** `test_a_node_that_waits_to_remove_an_open_dataset_fails_no_read_of_it`.

**Cost.** None.

**Review.** An independent review found nothing against the fix, by reading.
