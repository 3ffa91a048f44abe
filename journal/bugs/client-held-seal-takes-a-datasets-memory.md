# The seal of a draft that a device held could get the node killed, if a dataset was being made

Status: fixed.

**How it showed.** Found by reading the code, while fixing [the same for drafts that wait](client-held-pages-killed-the-node.md). The node's cgroup had to have less to spare than the draft's size, and the seal had to run while a dataset's file was given its pages, or its room was taken back.
Two more cases turned up during the fix. A held draft took the memory of a dataset's small files, which is given up at the start of the load and used only at its end. And while datasets came and went in a tight cgroup, a healthy seal could fail, and a dropped draft could keep its room for good. A tester found both too.

**Cause.** The datasets' thread frees memory and then takes it again. The seal took it for free meanwhile, and committed new pages beside those that the device held. The kernel then killed the node. A seal also tells whether its old pages have been freed by comparing two readings of the free memory, which that thread changed in between.

**Fix.** Each dataset has a debt: the memory that it has given up and will take again. No draft gets that memory. The thread holds a lock while it frees or takes any. A slice that would need the comparison is not tried during that time, and its seal gets no answer yet, so the wait does not count toward `--timeout`.

**Test.** `test_a_held_seal_takes_none_of_a_datasets_memory`, `test_a_draft_that_waits_for_memory_takes_none_of_small_files` and `test_datasets_that_come_and_go_fail_no_seal_in_a_tight_cgroup`. Without the fix they failed 2 of 9, 6 of 6 and 1 of 3 runs.

**Cost.** On a node with under 24 MiB to spare beyond the debts, a draft's seal waits while a dataset's files are made or removed. A debt is an upper bound, by some hundred MiB while a large file gets its pages, and by the whole room at the start of a removal.

**Wrong guesses.** That a seal which heeds the debts must be refused, and could lose its draft. It can simply wait.
That a dataset could give up its memory a few MiB at a time, and need no count. The readings would still be disturbed, and the pages of small files cannot be exchanged that way.

**Review.** A tester found that the part of the debt for inodes was never paid. Beside a dataset of 60,000 files, a neighbour's growth then failed healthy seals with 80 MiB free. An installed dataset now owes only [what its inodes take less than their estimate](store-heap-took-a-datasets-memory.md): `test_a_dataset_at_rest_is_owed_no_memory`.
