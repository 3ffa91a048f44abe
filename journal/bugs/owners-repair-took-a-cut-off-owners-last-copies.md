# A repair evicted the last copies of an owner that was cut off for long

Status: fixed.

**Found by** an independent tester (a model).

**How it showed.** A living owner was cut off for 18 s while its objects' home died. The repair of another object's second copy evicted 9 of its 20 last copies (2c, 6c).

**Cause.** [The fix for a silent worker's cache](owners-silent-workers-cache-stopped-repairs.md) ended every doubt after `3 T` of silence.

**Fix.** That cache gives way only to a copy with no other room, and only after `4 T` and at least 30 s. A stopping node's last copy, which took it at once, first waits 12 s. [A longer cut still loses it](store-silent-workers-last-copies-give-way.md).

**Test.** `test_the_cache_of_a_node_that_is_only_silent_gives_way_late` and `test_a_stopping_nodes_last_copy_outranks_cache_in_doubt`.

**Cost.** Repairs and puts that need that room wait for as long.
