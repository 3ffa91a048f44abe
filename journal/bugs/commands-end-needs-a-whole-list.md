# `plasmid jobs --end LABEL` fails while any job cannot be counted

Status: open.

**Who found it.** An independent tester (a model).

**How it shows.** One job's heir is short of heap, or is cut off from one member. The command then ends no job by its label, on any node. That breaks promise 11g.

**Cause.** The command first calls `jobs()`, which since 870e725d raises rather than give an incomplete list. It can take `3 T` to do so.

**What was tried.** An id failed too, and now works without the list (`test_the_command_ends_a_job_though_the_list_of_jobs_is_incomplete`). A label needs the error to carry the jobs that were found.

**Test.** `test_the_command_ends_a_job_by_its_label_though_the_list_is_incomplete`, expected to fail.
