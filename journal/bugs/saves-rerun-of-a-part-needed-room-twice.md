# A failed part of a load could not be run again

Status: fixed.

**Who found it.** An independent tester (a model), at 831657b4.

**How it showed.** A shuffle took three quarters of its job's quota. A part failed near its end, and each rerun raised `StoreFull`.

**Cause.** Only the failed process had known the refs of the pieces that it had loaded.

**Fix.** The tally has the refs of each of a shuffle's packs, and a rerun skips those packs and the keys that exist.

**Test.** `test_a_part_that_is_run_again_needs_no_room_twice`.

**Cost.** A question and a put for each pack.
