# At the spill limit, a scatter's staged copy kept a wait for room going for ever

Status: fixed.

**How it showed.** The simulator's seeds 217717 and 558551 hung at b991199e. Two nodes with full stores and full spill files each had a scatter staged for the other. Neither scatter failed, nor did the puts behind them.

**Cause.** The spiller pins the idlest copy, and lets go if the file has no room for it. A primary that loses its last pin is progress for a request that has waited since before it was taken. Other copies count as taken anew by each pin, but a staged one does not, so each vain attempt started `--full-timeout` again.

**Fix.** The end of a staged copy's pin is no progress. Its release still is, and so is more room than ever before.

**Test.** `WaitsAtTheSpillLimit.OneEndsThoughAStagedCopyIsTriedForSpillingAgainAndAgain`.

**Cost.** None.
