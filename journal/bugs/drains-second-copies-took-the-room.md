# Second copies took the room that last copies needed

Status: fixed.

**Who found it.** An independent tester (a model).

**How it showed.** Two nodes that left together lost objects that only they held. One node lost a job's only copies to the replacements of a worker's spare ones.

**Cause.** A handover ordered all of an object's copies at once, and workers were asked for theirs at the start.

**Fix.** A drain first gets one vouch for every copy, and then asks for the rest. Nodes that leave together choose the same taker for an object.

**Test.** `Departures.OfTwoNodesMakeOneCopyOfEachObjectBeforeAnySecond` and `test_a_workers_second_copies_leave_the_room_to_last_copies`.

**Cost.** The first witness hashes its copy twice.
