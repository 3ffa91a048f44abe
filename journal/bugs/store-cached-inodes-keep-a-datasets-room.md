# Under cgroup version 1, cached inodes keep a freed or evicted dataset's room from coming back

Status: fixed.

**How it shows.** Two independent testers found it. A node in a cgroup of the documented size held 80,000 objects, which is 11 MiB of heap, and a dataset of 40,000 files. A job in the same cgroup wrote 32,000 files to disk and ended, and the dataset was freed.
25 s later 59 of 200 MiB were still used, and a put of 150 MiB raised `StoreFull`, in 3 of 3 runs. Gets can fail likewise. After an eviction, 108 of 256 MiB stayed taken, and opens of other paths failed too, against promise 10c.
The error blames views and datasets that nobody has. Nothing is lost, and small puts work.

It is a regression from [the wait for a dataset's slack](store-heap-took-a-datasets-memory.md). In a build from before that wait, the room came back in 10 of 10 runs.

**Cause.** The removal of a dataset waits while its slack is not free and the heap is over 8 MiB: see `os::has_heap_taken`. Version 1 [counts cached inodes as used](store-cached-inodes-count-as-used.md). Only a demand for memory frees them, and the waiting node makes none.

**What was tried.** The testers compared builds with and without the wait. Without it the node was killed, with all its objects, in 2 of 2 runs with deep paths, 1 of 1 with kept views, and 2 of 2 beside a neighbour's anonymous memory. With it the node survived. So the wait stays.
No fix was built. One idea is to wait only if the heap has grown since the dataset was installed. That would bring back those kills wherever a neighbour has taken the memory, and even cached inodes are not always given up fast enough.

**Workaround.** A cgroup of its own for the node, or version 2, should avoid it. Neither was run.

**Test.** `test_a_freed_dataset_gives_its_room_back_beside_cached_inodes`. It showed the bug in 21 of 24 runs.

**Later fix.** [The heap has a fixed size](../heap.md) and cannot borrow a dataset's memory, so a removal waits for nothing. What the files need less than their room gave up is committed to the store again at once, so no neighbour can take it either.
