# A job in nearly full stores could not be saved

Status: fixed.

**Who found it.** An independent tester (a model), at 831657b4.

**How it showed.** With stores nine tenths full of small objects, a save raised `StoreFull`, though a stream read the whole job.

**Cause.** It got a whole pack, an eighth of the store, in one call.

**Fix.** It streams the objects, and copies small ones out at once.

**Test.** `test_a_job_in_nearly_full_stores_is_saved`.

**Cost.** Up to 128 MiB of the caller's memory, and one more copy of each small object. On three cores, the median of three saves to tmpfs went from 0.47 to 0.75 s for 99,000 objects of 100 bytes, from 0.28 to 0.34 s for 3,000 of 128 KiB, and from 0.33 to 0.43 s for 12 of 32 MiB.
