# The repair of scattered detached objects got their owner killed
Status: fixed.
Reproducer: none; an independent review of [an earlier fix](store-repairs-of-detached-objects-take-heap-unasked.md) found it.

**How it showed.** A node scattered 385,000 detached objects with `copies=2`, until it refused more. Their home was killed, and within two seconds the kernel killed the owner too. All were lost. A drain of a holder did the same.

**Cause.** Only the growth of a record asked the `HeapBudget`. The tasks and placements of one step take about 10 MiB more, and a full node has less.
Had it lived, it would have had no heap to record any repair, and the loss of the second holder would have lost the objects.

**Fix.** Unless 12 MiB of heap are left, a repair goes in steps of 2,048 objects and not of 16,384. Few objects then wait in line, and sweeps find the others.
A detached object whose home is on another node takes the room for six locations with its second primary. If there is none its put raises `StoreFull`, which loses nothing.

**Test.** `test_a_node_that_has_scattered_all_it_can_record_outlives_their_home` and `ScatteredShortOfHeap.*`.

**Cost.** Such an object takes 90 bytes on its owner's node where it took 26. Repairs and further copies are slower while the heap is short.
An object whose repair is stuck still takes 6 bytes unasked; what a full node keeps spare covers about two million.
An object with several copies keeps its 64 bytes when a third holder has gone.
