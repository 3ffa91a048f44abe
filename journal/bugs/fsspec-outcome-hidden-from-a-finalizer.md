# A pool's task succeeded without its fsspec file, and a failed call of PyArrow saved half of one

Status: fixed.

**Who found it.** An independent tester (a model). An independent checker (a model) found the way to fix it.

**How it showed.** Two ways:
- A task in a pool opened a file, never closed it, and returned. The file was not saved, and the task succeeded.
- A native call of PyArrow failed, and had been given a compressed or buffered stream with no name. The stream's destructor closed the file, which saved what had been written.

**Cause.** A finalizer cannot raise, and PyArrow hides the exception in flight while its destructor calls `close`.

**Fix.** `steps.call_after` sets a trace hook on one frame, which runs once, when that frame's present step ends. There the step's exception shows, and one can be raised.
- A dropped file hooks the frame in which a standard pool calls the task, and the task fails. No other step is hooked, and the hook raises only under the handler of that call, so no worker ends and no future stays pending.
- A stream that a native call closes is saved when that call has returned. An error of the save now reaches the caller too.

Python removes a tracer that raises. So the tracer of a debugger, or of coverage, is put back by the hook's finalizer, which runs after that.
[Some cases in pools remain](fsspec-unclosed-file-in-a-pool.md).

**Test.** `test_a_pools_task_that_leaves_its_file_to_the_collector_saves_it_or_fails`, `test_a_native_call_that_fails_saves_no_compressed_stream` and `tests/cluster/keys/test_fsspec_pools.py`. The hook alone was also run by hand on Python 3.12 and 3.13, and under coverage.

**Cost.** From the drop to the end of the task, or from the close to the end of the native call, the thread is traced, and a debugger or coverage sees nothing of it. At a debugger's prompt no hook can run, and both cases are as they were. A file in a `with` sets no hook.
