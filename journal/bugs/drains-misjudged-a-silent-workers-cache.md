# A leaving node misjudged the cache of a silent worker

Status: fixed.

**Who found it.** An independent tester (a model), who attacked [the rule for last copies](../last-copies-in-drains.md).

**How it showed.** A suspended driver kept every reader of its broadcast from exiting. And if the worker's node was paused instead, a node left with a cached last copy and status 0.

**Cause.** Only the worker could name witnesses. So all its cache counted as last copies while its node was up, and none once that node was down.

**Fix.** After 2 s of silence the node asks the homes of that worker's objects to vouch. What none has vouched for counts towards status 3, unless the only home is the worker's own node.

**Test.** `test_a_home_vouches_for_the_cache_of_a_paused_worker` and `test_it_admits_leaving_a_cached_last_copy_of_a_silent_nodes_worker`.

**Cost.** Four homes are asked every 2 s, so objects that were scattered widely take longer.
