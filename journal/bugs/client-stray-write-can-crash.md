# A library that wrote to a read-only value could crash its process

Status: fixed.

**Who found it.** It is what remains of [a crash in SciPy](client-write-to-a-read-only-value-crashed.md), which an independent tester (a model) found.

**How it shows.** A library ignores a large array's read-only flag, and the process gets SIGSEGV. The value must have been loaded under `ulimit -d`, `ulimit -v` or strict overcommit, after a fork or a `close`, or with over 8,000 values in use.

**Cause.** In those cases a value gets no copy-on-write mapping.

**Fix.** A value is mapped copy-on-write, or copied, or the call raises. It is copied if the connection has ended, or if a quarter of `vm.max_map_count` is in use (half, for a value of over 16 MiB). A part of an object, given to `values.loads`, had never been shielded, and now is.

**What failed.** a513eaa3 always mapped, and drafts ran out of mappings. Version 2.1 then mapped only where that was free, and copied a value's smallest buffers elsewhere, which mended the one known caller and not the fault.

**A wrong guess.** We expected `mmap` to refuse a value beyond `ulimit -d`. Over addresses that are already reserved it does not, and the process then fails at its next `malloc`. So the library compares with the limit itself.

**Cost.** A value counts in full against `ulimit -d`, `ulimit -v` and strict overcommit, though its pages are shared. In a probe, a value of 100 MiB loaded with 400 MiB to spare, and raised with 50.

**Tests.** `test_a_library_may_ignore_the_read_only_flag_anywhere` and `test_a_value_beyond_a_limit_on_memory_raises`. `test_a_value_takes_nothing_from_a_limit_on_memory` went with the behaviour that it checked.
