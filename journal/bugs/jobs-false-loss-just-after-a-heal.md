# A get of a job's object can raise `ObjectLost` just after its node's long cut has healed

Status: open.

**How it showed.** In seed 18000004007 at 9b71d82e, one of about 5,000 of the kind `job-cases`. Drains had moved the only copy while the reader's node, its first steward, was cut off.
A get there, 12 ms after the heal, raised `ObjectLost` though two other nodes had the object and answered. Nothing was lost.

**Cause.** Not traced. The search ended at the home's no, while the node's own roll call was still under way.

**Why it is open.** It was found too late to be fixed. A later get can ask again.

**Test.** `test_a_get_just_after_a_heal_finds_a_jobs_moved_object`, expected to fail, and not run with the suite.

**Cost.** None.
