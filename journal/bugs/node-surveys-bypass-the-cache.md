# Each survey made a node take a new snapshot

Status: fixed.

**How it showed.** By reading: HTTP clients share a snapshot for 100 ms, but the surveys of other nodes did not. With a page open on each of 600 nodes, each took 600 snapshots a second.

**Cause.** `Service::on_visitor` must answer at once, so it could not wait for the shared snapshot, and took its own.

**Fix.** Visitors share a report for 100 ms.

**Test.** `test_surveys_that_come_together_share_one_snapshot`.

**Cost.** A survey's figures may be 100 ms older.

**Review.** An independent review reran the test, and tried nothing else.
