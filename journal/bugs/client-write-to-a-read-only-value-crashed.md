# SciPy crashed on a value's read-only array

Status: fixed.

**Who found it.** An independent tester (a model).

**How it showed.** `scipy.linalg.lu_solve` on a factorization from `get_value` ended the worker with SIGSEGV.

**Cause.** SciPy adds 1 to the pivots in place and takes it off again, without a look at the array's flag. The pages were mapped read-only.

**Fix.** A value's buffers lie in a copy-on-write mapping of their own, and are still flagged read-only. Where that mapping would be a copy of the whole object, the read-only pages are used as before: after a fork or a `close`, and once half of `vm.max_map_count` is in use.

**Test.** `test_a_library_that_ignores_the_read_only_flag_harms_nobody`.

**Cost.** A mapping and its page faults for each value that has buffers. Two reads of a value share memory, but no longer addresses.

**Not built.** To copy small buffers would mend only small matrices. To map the whole store copy-on-write would leave a written page stale for the next object there.
