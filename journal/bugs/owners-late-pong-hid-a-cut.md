# A pong from before a cut made an owner learn late that a holder was lost

Status: fixed.
Reproducer: none; the simulator showed it at seed 11167, at commit f5cfa4a.

**How it showed.** A holder was paused, and then cut off from the owner's node in one direction. At its thaw it answered a ping from before the cut. The owner still named it `1.5 T` after the cut.

**Cause.** Any pong to a ping of the probe ended that probe, however old it was. This one was 14 ticks old, and the next probe began a new 18.

**Fix.** A pong that is over 7 ticks old leaves the probe open. The holder is asked again, and has 11 ticks to answer. Age is measured at the first pong, so a holder whose pongs are all slow can still pass.

**Test.** `OwnersNode.LearnsOfACutInTimeThoughAPongFromBeforeItComesLate` tries every length of the pause. `OwnersNode.GivesAHolderWhosePongWasLateHalfATimeoutForAnother` guards against false verdicts.

**Cost.** A probe whose pong took over `0.35 T` takes another round trip. If the holder is then silent for over `0.5 T`, it is taken for dead sooner than it was, which can cost a needless repair.
