# Limits on a worker's memory, mappings or file size aborted it or failed its puts

Status: fixed.
Reproducer: `client_sealing_a_draft_aborts_under_a_data_limit`

**How it showed.** Under `ulimit -d`, sealing a large draft raised SIGABRT, and strict overcommit would have done the same. About 65,400 drafts that were kept after their seal, or 80,000 writable values, used up the process's mappings. Under `ulimit -f`, puts failed.

**Cause.** A sealed draft's pages were replaced by private memory of the same size, in a mapping of its own, and a failure aborted. `ulimit -f` limits the offset of any write, even one that does not grow the file.

**Fix.** A draft's scratch memory is a memory file, of which only touched pages count. Without `ulimit -d`, a small draft's is private memory, which merges with its neighbours. If no memory can be had, the addresses are made inaccessible. Python drops the scratch memory with the last buffer, and a large put needs none. The library takes at most half of `vm.max_map_count`: beyond that a writable value is a plain copy, and a further open draft is refused with an error that says why. Beyond `ulimit -f`, puts write through a mapping.

**Test.** `test_drafts_take_nothing_of_a_limit_on_private_memory`, `test_sealed_drafts_can_be_kept_in_any_number`, `test_writable_values_can_be_kept_in_any_number`, `test_puts_work_under_a_limit_on_the_size_of_files`. Strict overcommit is a setting of the whole machine, so no test sets it.

**Cost.** One `getrlimit` for each write. About 32,000 drafts can be open at once, instead of about 65,000.

**Review.** An independent review imitated strict overcommit with a preloaded `mmap` that refuses private and anonymous scratch memory, with and without `memfd_create`. The old code aborted. Now seals, discards and puts succeed, and a writable value raises `SystemFailure`.
