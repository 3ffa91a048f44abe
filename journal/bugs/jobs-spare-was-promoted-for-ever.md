# A steward promoted a returning rack's primary again and again

Status: fixed.

**Found by** the simulator, in seed 17000014104.

**How it showed.** A steward made over a million offers, and a surplus primary stayed.

**Cause.** As [for a home](jobs-home-was-promoted-for-ever.md), whose fix was too narrow: a primary that spreads the copies over racks is wanted back too.

**Fix.** No holder reports a job's primary that it only confirms.

**Test.** `Promotion.OfAnyOtherPrimaryIsAnsweredWithoutAReport`.

**Cost.** None.
