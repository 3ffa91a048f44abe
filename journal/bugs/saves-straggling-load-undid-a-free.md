# A stalled part of a load brought freed keys back

Status: fixed.

**Who found it.** An independent tester (a model), at 831657b4.

**How it showed.** The part was run again, the load ended, and its user freed 16 keys. The first attempt then wrote them again.

**Cause.** Nothing stopped an attempt from writing keys after the end.

**Fix.** An attempt lists its new objects in the tally, and then looks whether a finisher has been chosen. The finisher frees every listed object that has no key, and the catalog names no freed object. So no new request was needed, and this works with the catalog of 3.0.

**Test.** `test_a_part_of_a_load_is_run_again_at_any_step`.

**Cost.** See [the tally's other use](saves-load-freed-a-users-object.md).
