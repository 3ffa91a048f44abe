# A repair evicted the last copies of an owner that was cut off for long

Status: fixed.

**Found by** an independent tester (a model).

**How it showed.** A living owner was cut off for 18 s while its objects' home died. The repair of another object's second copy evicted 9 of its 20 last copies (2c, 6c).

**Cause.** [The fix for a silent worker's cache](owners-silent-workers-cache-stopped-repairs.md) ended every doubt after `3 T` of silence.

**Fix.** Silence makes that cache give way to no repair, and to no put's further copy. A stopping node's last copy, which took it at once, first waits 12 s.

**Test.** `test_the_cache_of_a_node_that_is_only_silent_gives_way_to_no_second_copy` and `test_a_stopping_nodes_last_copy_outranks_cache_in_doubt`.

**Cost.** If a worker's machine vanishes together with its objects' primaries, and their cache is all the room that the cluster has, repairs wait and puts with two copies raise `StoreFull`, until readers evict it or the node is removed.
