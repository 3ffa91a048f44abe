# `refs` listed puts that had not ended, and left out lost objects that `jobs` counted

Status: fixed.

**How it showed.** An independent tester (a model) found both.
- While a task's put waited for room for its second copy, `refs` listed the result. The put timed out, and a get of the listed ref raised `ObjectFreed`. A driver that takes `refs` for the finished tasks would skip that one.
- Ten detached objects were lost with their holder. `jobs()` counted them for good, and `refs` gave none, so `free(refs(standing))` could not empty the job.

**Cause.** A steward listed the records that named a holder. A record names its home from before the bytes are sent, and names nobody once the object is lost.

**Fix.** An object is listed and counted from the end of its put until its free. The steward asks `OpenPuts`, which already knew the puts that had not ended.
Leaving lost objects out of the count would also have made the two agree, but a program would then take a part of its results for all of them.

**Test.** `test_a_put_that_waits_for_its_second_copy_is_not_listed` and `test_lost_objects_are_listed_until_they_are_freed`.
The simulator had required a listing to have any object whose copy was there at its start, even if the put ended only during the listing. Seed 17000000016 failed on that. It now requires those whose puts had returned.

**Cost.** A get of a listed ref can raise `ObjectLost`. An heir knows only what holders have reported, so it cannot list an object that was lost together with the node that put it.
