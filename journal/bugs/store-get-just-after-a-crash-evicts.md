# A get just after a crash can evict last copies

Status: open.

**Who found it.** The test of [a wider bug](store-readers-evicted-last-copies-before-spilling.md), in 4 of 48 runs on busy cores.

**How it shows.** The only primary of some objects is lost. A get that needs room at that moment evicts their cached copies, though the node could have spilled (6c).

**Cause.** It is not traced. A node shelters cache only once it doubts the primary. That can probably take half a second, and takes `0.15 T` if it had no link to the dead holder.

**What was tried.** Nothing yet.

**Test.** `test_a_get_just_after_a_crash_evicts_no_last_copy`, expected to fail, in `make soak`.
