# Gathers and small objects took heap without limit, until the kernel killed the node
Status: fixed.
Reproducer: `owner_gathers_get_their_node_killed` `owner_small_objects_get_their_node_killed`

**How it showed.** A node in a memory cgroup was killed, with its saved objects, by 200 gathers of 4,000 objects, or by a scatter of a million small ones that spilled.

**Cause.** Only an object's bytes were charged to anything. Its record, and 900 bytes for each ref that was being fetched, came from a heap that nothing bounded.

**Fix.** `HeapBudget` is asked before new records, fetches, calls and large messages. It goes by what the kernel says is left in the cgroup or the machine, less the
buffers that may still fill, and by estimates between two readings. So it also counts memory that nobody thought to charge. New primaries leave a share of the heap to
fetches, and those to calls. A gather keeps 104 bytes for each ref, and has a `Read` only for the slices that are under way.

**Test.** `Heap.*`, `test_small_objects_are_refused_before_their_records_fill_the_cgroup`, `test_a_gather_whose_fetches_would_fill_the_cgroup_goes_on_in_slices`,
`test_a_request_that_would_fill_the_cgroup_by_itself_is_refused`.

**Cost.** Availability: a node whose cgroup or machine is full, even of other processes' memory, raises `StoreFull` although its store has room. A growing node reads a few files of
`/proc` and `/sys` up to five times a second, and once for each 8 MiB.

**Wrong guesses.** An allowance that is fixed at the start would miss a limit that is changed, and workers that share the cgroup.

**Review.** An independent review ran pushes, scatters, streams, 100 gathers, frees, drains, repairs, spilling, page cache and `ulimit -d` and `-v` against nodes in tight cgroups. Kept views and many connections still got a node killed, and the documented size was refused; those are fixed, in entries of their own. Readers of detached objects, and cached inodes under version 1, are open. No real cgroup of version 2 was to be had.
