# A free of millions of objects got the caller's node killed
Status: fixed.
Reproducer: none; an independent review of the heap's budget found it.

**How it showed.** A worker scattered 2 million arguments to another node and freed them in one call. Its own node held none of them and had 30 MiB to spare in its cgroup. The kernel killed it.

**Cause.** A node never refuses a free, and the worker sent all of its batches at once. The node keeps each until the owner answers, and queues a second copy for the owner: up to 45 bytes an object.

**Fix.** One call has at most 16 batches, or 65,536 objects, unanswered for each owner. An owner that has failed is sent no more, so windows do not add up timeouts.

**Test.** `test_a_free_of_millions_takes_little_of_its_nodes_heap`, and `test_every_window_of_every_owner_is_freed` for the window itself.

**Cost.** Only for over 65,536 objects of one owner. At first each window waited a tenth of `--timeout` for a silent holder, and [an interrupted free](client-interrupted-scope-keeps-objects.md) left its later windows unfreed. Both [are fixed](store-many-frees-take-heap-unasked.md).
