# A range of a spilled object did not hear of its free while it waited for room

Status: fixed.

**Who found it.** The simulator, in its kind `dataset-spills`.

**How it showed.** A worker asked for a range of an object that was spilled on its own node, whose store was full. The object was freed. The call went on waiting, for up to `--full-timeout` (3a).

**Cause.** Such a read follows no fetch, and looked at its copy only once it had room.

**Fix.** It looks at every tick.

**Test.** `test_a_range_of_a_spilled_object_that_waits_for_room_hears_of_its_free`.

**Cost.** None.
