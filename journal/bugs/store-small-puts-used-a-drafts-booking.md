# A job's small puts used up the booking of its open draft

Status: fixed.

**Found by** an independent tester (a model).

**How it showed.** A job made 400 small puts beside an open draft, and freed each. Another put then took the room for the draft's second copy, and the seal raised `StoreFull` (9a).

**Cause.** A further copy was charged to any booking of its job, since an offer does not name its call.

**Fix.** A draft's booking serves only a copy of the draft's own size, and only if no other booking does.

**Test.** `test_a_jobs_other_puts_leave_its_open_draft_its_booking`.

**Cost.** None.
