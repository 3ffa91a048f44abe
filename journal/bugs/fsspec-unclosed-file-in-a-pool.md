# An fsspec file that a pool's task never closes can go unreported

Status: open.

**Who found it.** An independent tester (a model).

**How it showed.** A task in a process pool calls `np.savetxt(fs.open(url, "wb"), ...)`, and succeeds. The file is not saved. If the collector comes for it, a warning and the worker's next call say so.

**Cause.** NumPy leaves the file in a cycle, so it is still open when the task ends, as is a file that a worker keeps for its next task. And no pool looks at a worker's exit status.
A file that is released during its task [does fail the task](fsspec-outcome-hidden-from-a-finalizer.md), but only in the pools of `concurrent.futures` and `multiprocessing`. The frames in which Dask, joblib or Ray run a task are not recognized.

**What is left to try.** To hook the pool's frame when a file is opened, and to run the collector at the task's end if the file is still open. That would trace every task that writes a file, and take a debugger's tracer for as long. And to recognize other pools' frames. Neither has been tried.

**Test.** `test_a_task_whose_file_outlives_it_in_a_cycle_saves_it_or_fails`, which is expected to fail.

**Cost.** Open a file in a `with` of its own, and it does not arise.
