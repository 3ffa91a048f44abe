# A node that was cut off for long brings an ended job back

Status: open.

**Who found it.** An independent tester (a model).

**How it shows.** One node of four is cut off, and a job is ended meanwhile. The cut heals after 3.5 times `--orphan-time`. The job is then listed again, its object is served, and puts into it return refs. That breaks promise 11g.

A single free is remembered no longer than an end, and by only five nodes. But the same cut did not bring a freed object back.

**Cause.** `Ledger::on_round` forgets an end after `--orphan-time`, even while a member that never heard of it is down. That member tells its neighbours of all its jobs, and they take them for new ones.

**What was tried.** No fix was built. To keep ends until every member has heard would [fill the heap](jobs-ended-ones-fill-the-heap.md), since a vanished machine never hears. A node that was away for longer than ends are kept should have a member confirm each job before it serves or spreads it.

**Test.** `test_a_node_that_was_cut_off_for_long_brings_no_ended_job_back`, expected to fail, in `make soak`.
