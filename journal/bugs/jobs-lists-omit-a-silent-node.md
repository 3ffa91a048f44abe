# `refs` and `datasets.ls` leave out what only a silent node has

Status: open.

**Who found it.** An independent tester (a model).

**How it shows.** A job with one copy has objects on a node that is paused. `refs(job)` returns the others as if they were all, which breaks promise 11i. `datasets.ls` likewise leaves out that node's datasets, and `jobs()` its counts. After the thaw both lists are whole.

**Cause.** A listing stops waiting for a member once the view has it down. Its reply cannot say so.

**What was tried.** No fix was built. To raise while any member is down would end all listings on spot machines, where one always is. So a silent member must count only while the records show that it may hold what the others lack.
No such record exists yet. A living founder lists all its objects, so only an heir, or a share that no node present has heard of, leaves any out. On paper, the recorders could keep each share's holders, told before a put on a new holder returns. An heir's list is then whole if fewer of those are silent than the share has copies.

**Test.** `test_refs_leaves_out_no_object_of_a_paused_node` and `test_ls_leaves_out_no_dataset_of_a_paused_node`, expected to fail.
