# An fsspec file that nobody closes can go unreported, or be saved after a failure

Status: open.

**Who found it.** An independent tester (a model).

**How it showed.** - A task in a pool opens a file, never closes it, and returns. The file is not saved. Only a warning and the worker's next call say so, since no pool looks at a worker's exit status.
- A native call of PyArrow fails, and had been given a compressed or buffered stream with no name. The stream's destructor closes the file, which saves what was written.

**Cause.** A finalizer cannot raise. And it often cannot tell a success from a failure: a function may have returned early, and PyArrow hides the exception in flight while its destructor calls `close`.

**What was tried.** [The cases that can be told](../fsspec.md#when-a-file-is-saved) are saved, or dropped with their error. To save the rest would give half files their keys for good. To refuse the second case would drop the file of the same call when it succeeds.
An exception that is injected into the releasing thread arrives at no fixed place. In a thread pool it can strike after the task, and leave its future pending for ever.

**Test.** `test_a_pools_task_that_leaves_its_file_to_the_collector_saves_it_or_fails` and `test_a_native_call_that_fails_saves_no_compressed_stream`, which are expected to fail.

**Cost.** Open a file in a `with` of its own, and neither arises.
