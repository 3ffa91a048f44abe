# One destination could get 1.4 times the share of another over a short stretch

Status: fixed.

**How it showed.** At the simulator's seed 530396, with no fault, one destination gained 6.4 MB and another 4.4 MB within the first 90 ms, on links of 190 MiB/s.

**Cause.** The seed fails at dac01c7, which lacks the fix for [early leads](pushes-early-lead-was-paid-back-unequally.md), and passes with that fix. But 1 of 8,000 other backlogs still failed in the same way, by 1.63 MB where 1.57 MB is allowed. A leader was held once it had received 512 KiB more than another, with up to a window still on its way. So its lead grew to 1.2 MB, and paying that back made the next stretch unequal.

**Fix.** A destination is also held while its lead and its unacknowledged bytes together exceed a window.

**Test.** `Shares.WhatIsOnItsWayToALeaderCountsTowardItsLead`. In 1,500 simulated backlogs, the greatest difference fell from 1.63 MB to 0.94 MB.

**Cost.** A slow destination holds the others back, and is excused, a little sooner.

**Review.** By reading, an independent review looked for a held destination that is never woken, and found none. The simulator still catches the planted bugs `turns-counted-in-pieces` and `stalled-peer-holds-the-window`.
