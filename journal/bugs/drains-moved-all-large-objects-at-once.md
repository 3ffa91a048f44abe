# A drain that was cut off had moved half of every large object

Status: fixed.

**Who found it.** An independent tester (a model).

**How it showed.** Eight objects needed 30 s on their link. At 25 s none was whole, and all were lost.

**Cause.** All were offered at once, one to each partner.

**Fix.** Two objects move at a time, or more within 8 MiB or a quarter of the bytes that have arrived.

**Test.** `Departures.MoveOnlyAFewLargeObjectsAtATime`.

**Cost.** A drain starts on fewer connections.
