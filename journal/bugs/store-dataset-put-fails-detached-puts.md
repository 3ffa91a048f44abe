# In a tight cgroup, a few detached puts raise `StoreFull` while a dataset of many files is put

Status: fixed.

**How it showed.** A tester gave a node the memory that the documents ask for, and put, opened and freed a dataset of 80,000 files in a loop, beside `put_many` and `get_many`. Of the detached puts of one byte, 0.03 to 0.2% raised `StoreFull` at once, in 6 of 6 runs.
With 32 MiB more none did. Nothing is lost. It is a regression from [the fix for three kills](store-heap-took-a-datasets-memory.md), which stays since a kill is worse.

**Cause.** Not confirmed. The failures come as the installing begins, which turns a dataset's slack into debt while the manifest's heap is still held. A detached object's record may borrow the slack but not the debt, and is refused instead of waiting.

**What was tried.** Lending the slack while a manifest is read ended the same failures during opens, which were 76 to 96%. Lending it always got the node killed. Making such a put wait was not tried.

**Test.** `test_a_put_of_many_files_fails_no_detached_put`. It takes over a minute and is a matter of chance, so it runs only with `pytest --runxfail`. It showed the bug in its one run.

**Cost.** None. Try the put again, or give the cgroup some tens of MiB more.

**Later fix.** [The heap has a fixed size](../heap.md), and what the datasets' thread allocates is paid for by the dataset's room. The test passes. It takes 90 s, so it is marked `soak`.
