# A dataset's removal took memory that workers, or a dataset that was loading, already had

Status: fixed.

**How it showed.** Both cases were [found by reading](store-heap-took-a-datasets-memory.md), and each killed the node at its first try, in a cgroup with a full heap.
In one, 1,000 workers connected while a dataset of 20,000 files was being removed. In the other they had connected before, and a second dataset was loading.

**Cause.** Calls may borrow a dataset's slack, and its removal waits until the slack is free. But calls could go on borrowing after that look. And the look took for free the memory that the loading dataset had yet to take.

**Fix.** The look counts what is owed to other datasets, and comes after the search for open files, which can be long. From the look until the room is back, no call may borrow that slack.
A request for 8 MiB of heap or more now always gets a new reading, since one from just before the look would still offer the slack.

**Test.** `tests/cluster/memory/test_owed_memory.py`. Without the fix the node is killed in both cases.

**Cost.** On a node whose heap is full, a large call can raise `StoreFull` during a removal. A removal that waits for memory searches for open files at each beat.
Smaller requests can still take up to 8 MiB by an older reading. That is within the margin of 4 MiB and `--inflight`, unless `--inflight` is smaller than 4 MiB or in full use.

**Wrong guess.** At first the gauge subtracted the slack for as long as the removal lasted. Once the room had most of its pages again, the slack counted twice, and small gets raised `StoreFull` with plenty to spare.
The suite showed that once, and `test_calls_have_their_heap_while_a_datasets_room_is_taken_back` shows it every time. The slack now lowers the heap's ceiling for the change instead.
