# Measuring a result's attributes hung its task, or its whole worker

Status: fixed.
Reproducer: `dask_proxy_result_hangs_its_task`, `dask_measuring_a_result_hangs_its_worker`

**How it showed.** A task that returned a wrapt proxy stayed pending for ever. One that returned a graph of 40 joined dictionaries blocked the event
loop.

**Cause.** The worker read `__dict__`, which in a proxy runs code and can raise, and gave it to Dask's `sizeof`, which follows every path.

**Fix.** `dask/sizes.py` takes the instance's own dictionary from the interpreter, visits at most 1,000 distinct objects, and gives 0 at any error.

**Test.** `test_a_task_may_return_a_proxy_that_is_written_in_c`, `test_measuring_a_result_does_not_follow_every_path_in_it`.

**Cost.** A large array that lies beyond the sample goes through Dask's own connections.

**Review.** An independent review read this code for races, and found nothing.
