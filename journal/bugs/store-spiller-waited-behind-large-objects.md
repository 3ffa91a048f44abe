# A call raised StoreFull though the spill file had room for the objects that it needed out of the way

Status: fixed.

**How it showed.** Found by reading the code, and shown on the simulated clock. The 200 idlest primaries were each too large for what was left of the spill file, and a smaller one behind them would have made the room (9a).

**Cause.** Each attempt to spill gave up at the first object that did not fit, and sent it to the back. The next attempt came at the line's next turn, after 250 ms, so the call's time ran out first.

**Fix.** If nothing is queued for the disk, the spiller looks past up to 1,024 such objects, and leaves them where they are. It picks the object that the turns would have reached, so the rules for the room to read back are not affected.

**Test.** `SmallSpillFile.ObjectsThatAreTooLargeForItDoNotHoldUpSmallerOnes`.

**Cost.** Each attempt on a full file looks at up to 1,024 objects. Any beyond those are still passed at one a turn.
