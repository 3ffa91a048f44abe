# A vanished worker's cache delays other objects' repairs

Status: open.

**Who found it.** An independent tester (a model).

**How it shows.** A worker's machine vanishes, the home of its objects dies, and their cache is the only room in the cluster. Another job's repair then waits for `4 T`, and at least 30 s (6b). If that object's other holder dies meanwhile, it is lost.

**Cause.** The cache may be the last copies of a worker that will return. This is the other side of [evicting them in the end](store-silent-workers-last-copies-give-way.md).

**What was tried.** [Shorter waits, and waiting for ever](../durability.md#the-rules-for-cache-in-doubt). Each lost objects.

**Test.** `test_a_vanished_workers_cache_costs_no_other_object_its_repair`, expected to fail.
