# `refs` left out what a member saved in a brief return

Status: fixed.

**Who found it.** An independent tester (a model), in 8 of 24 tries.

**How it showed.** A member was cut off and down when a job with one copy was made. The cut healed, the member put an object into the job, and the cut came back at once. `refs` was empty elsewhere, with no error.

**Cause.** A member [does not count](../lists-by-audits.md) for a job that was made after it fell. Its put used the data links, which reconnect before the view links on which it refutes.

**Fix.** A member asks about a job before its first put. Whoever has that member silent then gives its record a later stamp than the job's.

**Test.** `IsMissedForALaterJobOnceItHasAskedAboutThat`.

**Cost.** One record of gossip. By reading, a member that learns of the job from a get in one brief return, and puts only after the next cut, is still not counted.
