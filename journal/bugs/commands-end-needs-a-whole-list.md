# `plasmid jobs --end` fails while any job cannot be counted

Status: open.

**Who found it.** An independent tester (a model).

**How it shows.** One job's heir is short of heap, or is cut off from one member. The command then ends no job at all, on any node, even by its id. That breaks promise 11g.

**Cause.** The command first calls `jobs()`, which since 870e725d raises rather than give an incomplete list. It can take `3 T` to do so.

**What was tried.** No fix was built. An id needs no listing, and a label needs no counts.

**Test.** `test_the_command_ends_a_job_though_the_list_of_jobs_is_incomplete`, expected to fail.
