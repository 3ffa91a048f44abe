# The test of a cancelled Dask transfer raced with the fallback to Dask's sockets

Status: fixed.

**How it showed.** `test_the_result_of_a_cancelled_transfer_is_freed` failed once on an overloaded machine, in a run of the suite.

**Cause.** The test freezes a node to hold a transfer, and waits until Dask calls it cancelled. If that took longer than the worker's patience or the node's timeout, the transfer had rightly ended, and the state was never seen.

**Fix.** The test holds off both, with a `--timeout` of ten minutes and `keep_to_the_store`. Its assertions are the same, which an independent reading confirmed.

**Cost.** None. The system has not changed.
