# A destination could get a small share for some seconds after a cut had healed

Status: fixed.

**How it showed.** In [the promise check at 0a22453](../runs/promise-check-1.1.md#at-0a22453), a new backlog began 4.2 s after a destination's cut had healed. For 4.2 s that destination got 0.15 MB/s, and four others 3 MB/s each. Every push succeeded.

**Cause.** `Leads` had excused the destination for 64 windows, so nobody was held back while TCP served it badly. That run cannot be traced any more, but a log of every excuse in two more runs, and tests on the simulated clock, showed three ways to such an excuse.
- An excuse outlived the connection and the backlog that had earned it.
- All destinations shared one count of excuses, which only grew. After three anywhere, a destination's first brief stall cost it 64 windows.
- Half of the excuses were false. Late acknowledgements come in a burst, so a link of 12 MB/s was measured at up to 28 MB/s, and every hold seemed to waste it.

**Fix.** Each destination has its own count. It ends with the connection or the backlog, or once the destination has kept up for 2 to 4 MiB. Each sample of the link's rate is pooled with the one before.

**Test.** `SharesAfterTrouble.*`, `Shares.BriefStallsThatAreFarApartDoNotAddUpToALongExcuse` and `Shares.AcknowledgementsThatComeInBurstsGetNobodyExcused`. They replace a test that repeated the promise check's run, and that passed by chance without the fix.

**Cost.** A destination that is slow itself costs the others two more windows for each of its connections, and for each backlog that follows a rest.

**Review.** An independent review found that a new count for every backlog [let a slow destination waste a third of the link](pushes-one-at-a-time-held-others-back.md), which is fixed. `history_later_destinations_get_a_tenth_of_a_share` passes. The test that was removed was never run by the suite, and the unit tests are stricter.
