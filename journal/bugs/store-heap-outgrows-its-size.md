# A heap that has been full can outgrow `--heap` by a few MiB

Status: fixed.

**How it showed.** A node with `--heap 32MiB` is filled with small objects, frees them and gathers 50,000 others, three times over. On busy cores its private memory peaked at 34.0 to 36.5 MiB in 4 of 216 runs.

**Cause.** A block that fits no gap extends the heap, in that test to as much as 39 MiB. The committed gaps stayed resident until the next trim.

**Fix.** `malloc` trims the heap before it returns the first block beyond the committed part. Work that asks for heap also trims first, if its estimate and all that was freed since the last trim could pass `--heap`.
The worst peak of 30 runs on a busy machine fell from 33.7 to 32.8 MiB, with the process. The two changes were not measured apart.

**Wrong guess.** That every block beyond the committed part extends the heap. Nodes then gave up their heap just after their start, presumably for a block in another thread's arena.

**Test.** `test_the_heap_stays_within_its_size_as_small_records_give_way_to_large_calls`, with its limit of 33 MiB again.

**Cost.** After that trim the heap is no longer committed.
