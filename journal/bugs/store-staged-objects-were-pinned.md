# Nodes that scattered objects of mixed sizes to each other raised StoreFull in half-empty stores

Status: fixed.

**How it showed.** An independent tester of the store found it in a plain shuffle. Two workers, with stores of 256 MiB, had each freed most of 16,000 small objects. Each then scattered 95 MiB to the other: small objects, and six of 8 MiB. In over half of the runs both raised `StoreFull`, with 75 MiB or more free. Nothing was lost.

**Cause.** A staged object was pinned until its destination had stored it. The small ones went into holes all over the store, so that no stretch between them took 8 MiB. Once a large object headed the queue in both directions, no pin ever ended.

**Fix.** A staged object is kept without a pin, as a primary is. So it can be moved, or spilled and served from the file. It keeps the epoch in which it took its room, so that its transfer still counts as progress for the calls that wait for that room.

**Test.** `test_a_staged_object_is_moved_to_make_room` and `test_nodes_that_spill_can_scatter_over_half_a_store_to_each_other`. The tester's program passes 30 of 30 runs.

**Cost.** In a full store a staged object may be written to disk, after all older primaries. If the disk then fails to give it back, its scatter fails. `store_pinned_bytes` no longer includes staged objects that are waiting.
