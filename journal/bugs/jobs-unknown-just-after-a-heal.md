# A put raised `JobEnded` for a living job, just after its node's long cut had healed

Status: fixed.

**How it showed.** In the promise check's profile `jobs`, with seed 5401 at 095eb1ec. A job was made on one side of a partition. A scatter on the other side was refused at once, 14 ms after the heal.

**Cause.** A node that knows nothing of a job asked only the members that its view had up, and it still had all who knew down.

**Fix.** If those know nothing, a put or `refs` also asks the members that are down, for up to `0.8 T`.

**Test.** The simulator's case `job_is_made_across_a_partition`.

**Cost.** While a member is down and silent, a put into a job that is long forgotten takes `0.8 T` to fail.
