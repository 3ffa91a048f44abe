# The promise check took busy links for idle before its first sample

Status: fixed.

**How it showed.** In the `busy` profile at seed 2701, `copies_in_time` said that a worker's first scatter had left the links idle for 1.02 T.

**Cause.** The check was wrong. Workers call as soon as they start, and the links were sampled only once all had started. The call ran from 465.45 s to 467.52 s, and the first sample was at 467.50 s. By then one host had sent 18.6 MB, which is 2.5 s of its link.

**Fix.** Sampling begins before the workers start. No rule or limit has changed.

**Test.** The check itself.

**Cost.** None.

**Review.** One independent review found the cause in the record, and another confirmed those figures.
