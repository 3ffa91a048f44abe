# fsspec saved half a file, and dropped a whole one

Status: fixed.

**Who found it.** Independent testers (models).

**How it showed.** Six ways, all in plain use:
- A file that was never closed was saved when Python collected it, even after an exception. So was one that a failed `write_dataset` of PyArrow dropped.
- A SIGTERM handler's `sys.exit()` saved the half-written file of a `with`.
- A `close()` in an `except` block returned, and saved nothing.
- A compressed file was saved empty in a transaction. Outside one it was saved by a finalizer, whose errors nobody sees.

Half a file took its key for good, and its task's rerun was refused.

**Cause.** A file was saved unless an exception was being handled at that moment. A finalizer, an exit with 0 and a transaction's end all passed for success, and every handler for a failure.

**Fix.** Only a sign of success saves a file, and whatever is not saved is reported. [The decision](../fsspec.md#when-a-file-is-saved) has the cases.

**Test.** `tests/cluster/keys/test_fsspec_closing.py`, with eight ways to open a file, and `test_random_calls_give_what_local_files_give`.

**Cost.** A program that leaves a named file to the collector, or closes one in a handler, now fails. A million writes of ten bytes take 0.76 s, up from 0.53.
