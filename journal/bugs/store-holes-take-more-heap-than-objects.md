# Freeing objects made a node's heap grow past its documented size
Status: fixed.
Reproducer: `store_heap_grows_when_objects_are_freed`

**How it showed.** Freeing every second one of two million objects took the heap from 285 to 406 MiB.

**Cause.** Each hole had a node in each of two red-black trees, which is 128 bytes.

**Fix.** The allocator keeps its holes in `SortedPairs`, whose sorted leaves take about 40 bytes for each hole in all. `docs/memory.md` also had too little for a detached object, and nothing for a worker.

**Test.** `test_freeing_every_second_object_stays_within_the_formula`, `SortedPairs.AnswersAsASetDoesWhileItGrowsAndEmpties`.

**Cost.** None that was measured.

**Review.** An independent review freed every second of two million objects on a node that was full. The holes took a ninth more heap, for which nothing was set aside. They now take half of that, and have their share.
