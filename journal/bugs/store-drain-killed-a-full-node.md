# A drain got a node that was full of small objects killed

Status: fixed.
Reproducer: none; an independent tester of earlier fixes found it.

**How it showed.** A node had a cgroup with 100 MiB for its heap, and 755,000 objects of one byte. Within seconds of `drain()` its heap grew from 98 to 117 MiB, and the kernel killed it. The primaries that had not moved were lost. A node of the documented size was killed too.

**Cause.** A full node has trimmed its heap, so the holes in it take no memory. A drain's short-lived lists and frames wander through those holes, and make their pages resident again. Only an idle node trimmed, or one whose `HeapBudget` was about to refuse something, and a draining node is busy and asks for nothing.

Reading the code showed more. The lists that follow a drain which was cancelled or has lapsed, and those of copies that are not saved elsewhere, grew by doubling and were copied whole.

**Fix.** Once its heap has taken over half of what it can, a busy node reads its gauge every 200 ms, and trims if it has grown into its reserve. That covers any work that does not ask. The lists are sized once, and are moved instead of copied.

**Test.** `test_a_node_that_is_full_of_small_objects_survives_its_drain`, and `Heap.IsTrimmedWhenItGrowsIntoItsReserveThoughNothingAsksForMore`. The tester's program passes with 745,000 and with 2.2 million objects. The changes to the lists have no test of their own.

**Cost.** Up to five readings and five trims a second, on a busy node whose heap is nearly full. A drain still takes 8 bytes for each copy from the reserve, and 8 more for each that is not saved elsewhere.

**Review.** Another tester got a node killed all the same [with a few hundred owners](store-drain-of-many-owners-killed-a-full-node.md).
