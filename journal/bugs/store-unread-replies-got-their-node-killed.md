# A worker that read no replies got its node killed
Status: fixed.
Reproducer: none; an independent review of the heap's budget found it.

**How it showed.** A program sent pings on a node's socket and read nothing. The node had 8 MiB to spare in its cgroup, and was killed within a second.

**Cause.** The node went on reading requests until 64 MiB of replies were unread, and did not ask the `HeapBudget`.

**Fix.** With over 256 KiB unread, it reads that worker's requests only while there is heap for twice as much.

**Test.** `test_a_worker_that_reads_no_replies_is_held_back_before_they_fill_the_cgroup`.

**Cost.** While the heap is short, a worker's next requests wait until it has read a large reply.

**Review.** An independent review ran 300 gathers of 4,000 at once in a cgroup. None hung. With 400 MiB of heap all succeeded. With 150 MiB and 20 workers, 127 were refused with `StoreFull`, and 110 by a build from before this fix.
