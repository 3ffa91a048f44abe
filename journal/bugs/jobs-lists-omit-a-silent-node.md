# `refs` and `datasets.ls` leave out what only a silent node has

Status: open.

**Who found it.** An independent tester (a model).

**How it shows.** A job with one copy has objects on a node that is paused. `refs(job)` returns the others as if they were all, which breaks promise 11i. `datasets.ls` likewise leaves out that node's datasets, and `jobs()` its counts. A member whose firewall rejects all connections is left out at once, though it is not down. After the thaw both lists are whole.

**Cause.** A listing stops waiting for a member once the view has it down, or it is suspect and refuses a dial. Its reply cannot say so.

**What was tried.** No fix was built. To raise while any member is down would end all listings on spot machines, where one always is. So a silent member must count only while the records show that it may hold what the others lack.

**Test.** `test_refs_leaves_out_no_object_of_a_paused_node`, `test_refs_leaves_out_no_object_of_a_member_whose_firewall_rejects` and `test_ls_leaves_out_no_dataset_of_a_paused_node`, expected to fail.
