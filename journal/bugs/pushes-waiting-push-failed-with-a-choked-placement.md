# A push that only waited for room failed along with a placement that could not pass

Status: fixed.

**How it showed.** Found by reading the code, and reproduced on a simulated clock. Every connection to a node broke in the middle of one large placement. After 100, a push to that node raised `NodeUnreachable` too.

**Cause.** If no offer at all is settled in 100 such connections, [every queue to that node was given up](pushes-tiny-offers-renewed-a-choked-push.md).

**Fix.** The queue of pushes is spared if the connections brought grants, and the last of those were for other objects. Scatters and placements still fail together: each reset restarts their wait for room, so nothing else would end it.

**Test.** `BadLinks.APlacementThatCannotPassFailsWithoutAPushThatWaitsForRoom`, and `BadLinks.APushEndsIfNoConnectionBringsAnything` for the other side.

**Cost.** None.
