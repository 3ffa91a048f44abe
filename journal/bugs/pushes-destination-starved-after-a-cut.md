# A destination can get a small share for some seconds after a cut has healed

Status: open.

**How it showed.** In [the promise check at 0a22453](../runs/promise-check-1.1.md#at-0a22453), a new backlog began 4.2 s after a destination's cut had healed. For 4.2 s that destination got 0.15 MB/s, and four others 3 MB/s each. Every push succeeded.

**Cause.** Not traced. By reading, `Leads` excuses a stalled destination for up to 64 windows, and the excuse outlives the connection and the backlog that earned it. So the others are not held back while TCP serves the new connection badly.

**Fix.** None was tried. The next thing to try is to end an excuse at a reset, and when the backlog ends.

**Test.** `test_a_destination_gets_its_share_after_a_cut` repeats that run, and is expected to fail. It takes root and 90 s, so it does not run with the suite. A seed repeats the faults but not their race with the traffic, so a pass proves no fix.

**Cost.** None.
