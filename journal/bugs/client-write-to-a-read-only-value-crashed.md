# SciPy crashed on a value's read-only array

Status: fixed.

**Who found it.** An independent tester (a model).

**How it showed.** `scipy.linalg.lu_solve` on a factorization from `get_value` ended the worker with SIGSEGV.

**Cause.** SciPy adds 1 to the pivots in place and takes it off again, without a look at the array's flag. The pages were mapped read-only.

**Fix.** A value's buffers lie in a copy-on-write mapping of their own, and are still flagged read-only. Where that mapping would cost what the process needs, the read-only pages are used, and the crash remains: after a fork or a `close`, once an eighth of `vm.max_map_count` is in use, and under `ulimit -d`, `ulimit -v` or strict overcommit.

**Test.** `test_a_library_that_ignores_the_read_only_flag_harms_nobody`.

**Cost.** A mapping and its page faults for each value that has buffers. Two reads of a value share memory, but no longer addresses.

**What failed.** The first fix, a513eaa3, mapped whenever it could. A second tester showed that 33,000 small values then left no mapping for a draft, and that a value counted in full against `ulimit -d`. See `test_many_values_leave_mappings_for_drafts` and `test_a_value_takes_nothing_from_a_limit_on_memory`.

**Not built.** To copy small buffers would mend only small matrices. To map the whole store copy-on-write would leave a written page stale for the next object there.
