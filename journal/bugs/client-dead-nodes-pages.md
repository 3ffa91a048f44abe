# Workers kept a dead node's pages after their views had ended

Status: fixed.
Reproducer: `dask_dead_nodes_memory_is_never_given_back`

**How it showed.** 200 MiB of a dead node's store stayed in `/dev/shm` for the sake of one view of 1 MiB, and the node could not start again.

**Cause.** A worker freed the pages that nobody was reading once, at the node's death.

**Fix.** The connection's thread stays for as long as there are views. It frees pages again when a view ends, and once a second, since another worker may have died.

**Test.** `test_a_dead_nodes_pages_are_freed_as_their_views_end`.

**Cost.** One thread and one descriptor last until the last view of a dead node ends.

**Review.** An independent review, by reading, found no way to free a page that a view or a forked child still reads.
