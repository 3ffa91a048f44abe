# A get of a job's object raised `ObjectLost` just after its node's long cut had healed

Status: fixed.

**How it showed.** In seed 18000004007 at 9b71d82e, one of about 5,000 of the kind `job-cases`. Drains had moved the only copy while the reader's node, its first steward, was cut off.
A get there, 12 ms after the heal, raised `ObjectLost` though two other nodes had the object and answered. Nothing was lost.

**Cause.** The steward's view still had the others down, so the get's roll call asked no other node, and ended at once. Some 35 ms later four nodes reported, and their census began.
Their arrival should have voided that call, by [rule L2](../jobs.md#rules). But only a change of the view did that, and at a founder only for a node that had been on its roll before.
So the lookup after the home's no got a final list. It did not name the unheard members either, since a steward names none during a census.

**Fix.** Calls are also void when a node that is not on the roll reports, or is present in a new view.

**A wrong guess.** We first voided them only where a report begins a recount at once, which at a founder means a node that has left its roll. The seed did not change, since these four had never been on it.

**A lead.** `Roll::unheard` also names no down member while a call for another object is under way, though an earlier call may make a list final then. No seed has shown a false error from that.

**Tests.** `test_a_get_just_after_a_heal_finds_a_jobs_moved_object` runs the seed, and `Heirs.AReportFromANodeThatNoCallHasAskedVoidsTheCall` needs none. The case of the view has no test of its own.

**Cost.** One more roll call for the objects that are being sought when such a node appears.
