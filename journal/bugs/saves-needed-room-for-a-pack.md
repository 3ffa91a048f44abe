# A job in nearly full stores could not be saved

Status: fixed.

**Who found it.** An independent tester (a model), at 831657b4.

**How it showed.** With stores nine tenths full of small objects, a save raised `StoreFull`, though a stream read the whole job.

**Cause.** It got a whole pack, an eighth of the store, in one call.

**Fix.** It streams the objects, and copies small ones out at once.

**Test.** `test_a_job_in_nearly_full_stores_is_saved`.

**Cost.** Up to 128 MiB of the caller's memory, and one more copy of each small object.
