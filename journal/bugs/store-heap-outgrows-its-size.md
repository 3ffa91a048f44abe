# A heap that has been full can outgrow `--heap` by a few MiB

Status: open.

**How it showed.** A node with `--heap 32MiB` is filled with small objects, frees them and gathers 50,000 others, three times over. On busy cores its private memory peaked at 34.0 to 36.5 MiB in 4 of 216 runs.
The test allows 34 MiB with the process. It allowed 33 until 90f63df7, and had once seen 33.3. All of these fit in the 8 MiB that the formula adds for the process. These nodes had no tight cgroup.

**Cause.** Not confirmed. The [count](../heap.md) is of live blocks, so large ones that fit no gap probably extend the heap, while its committed gaps stay resident until the next trim.

**What was tried.** Nothing yet. The first thing to try is a trim as soon as a committed heap has grown.

**Test.** `test_the_heap_stays_within_its_size_as_small_records_give_way_to_large_calls` counts a peak of 34 to 40 MiB as an expected failure, and fails above that.

**Cost.** Other heap sizes were not measured, so a cgroup of exactly the documented size may have too little slack.
