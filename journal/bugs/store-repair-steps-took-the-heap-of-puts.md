# A put with two copies got `StoreFull` with a quarter of the heap free

Status: fixed.

**How it showed.** On busy cores, a node that holds 310,000 detached objects refused a put at 250,000 or 255,000, in 8 of 96 runs.

**Cause.** A [full step of repairs](store-repair-steps-got-their-node-killed.md) asked for 12 MiB with the rank of a read, and an estimate counts as taken until the round ends.
When it only just fitted, nothing was left in that round. A worker's request for more object numbers needed 128 KiB, and cannot wait.

**Fix.** Full steps only save time, so they are optional: they must leave half of the heap. All of 120 runs then reached 310,000.

**Test.** `test_the_promised_size_holds_detached_objects_with_two_copies`, which meets this race only now and then.

**Cost.** A node whose heap is half full repairs in steps of 2,048 objects. The time that this adds was not measured.

**Wrong guesses.** That the cgroup looked full for a moment, or that a table doubled near 262,144 entries. A log of each refusal showed the estimate.
