# A connection that had stalled for a moment got a twentieth of a share for seconds

Status: fixed.

**How it showed.** In the promise check's `shares` profile at seed 4412, one destination received 7.9 MB and another 18.0 MB. The first had been cut off shortly before.

**Cause.** Its connection delivered almost nothing at first, so it was excused as stalled, for 64 windows. That is over 3 s at 100 Mbit/s, and TCP served it a twentieth of a share all that time.

**Fix.** The first excuse in a backlog lasts 4 windows, the next 16, and later ones 64.

**Test.** `Shares.AConnectionThatHasStalledForAMomentSoonHasItsShareAgain`.

**Cost.** A destination that is slow itself costs the others two more windows for each backlog.
