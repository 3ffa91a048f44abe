# A library that writes to a read-only value can still crash its process

Status: open.

**Who found it.** It is what remains of [a crash in SciPy](client-write-to-a-read-only-value-crashed.md), which an independent tester (a model) found.

**How it shows.** A library ignores a large array's read-only flag, and the process gets SIGSEGV. The value must have been loaded under `ulimit -d`, `ulimit -v` or strict overcommit, after a fork or a `close`, or with over 8,000 values in use.

**Cause.** In those cases a value gets no copy-on-write mapping.

**Fixed in part.** Its smallest buffers are then copied, up to a page or a 256th of the value. That has room for the pivots to which `scipy.linalg.lu_solve` writes, which is the one known case.

**What was tried.** a513eaa3 always mapped. Drafts then ran out of mappings, and values counted in full against `ulimit -d`. `writable=True` avoids the crash, at the cost of a copy.

**Test.** `test_a_library_may_ignore_the_read_only_flag_under_a_limit_on_memory`, whose large case is expected to fail.
