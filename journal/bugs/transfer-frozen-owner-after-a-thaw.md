# A frozen owner was reported late if its node thawed just before the timeout

Status: fixed.
Reproducer: none; the simulator showed it at seed 151978.

**How it showed.** A get dialed a paused node, whose owner was frozen too. The node thawed `0.8 T` into the wait and answered at once. `OwnerDied` came just after `T`.

**Cause.** A slow handshake [gives a node's parties more time](transfer-short-cut-on-a-long-path.md), and its first pong left them four ticks of that. This suits a long path. Here the pong itself showed that the path was short.

**Fix.** An answer that takes under half a tick leaves two ticks.

**Test.** `FirstDial.AFrozenOwnerIsReportedInTimeThoughItsNodeThawsJustBefore`.

**Cost.** Once its node answers quickly, an owner whose usual time is up has one or two ticks to answer, instead of three or four. A dial that is also cut [can still be late](transfer-frozen-owner-behind-a-cut-dial.md).

**Review.** An independent review looked for false errors. By reading, the shorter time matters only if the node's quick answer comes over `0.7 T` into the silence. Two new tests of `FirstDial` pass: a short cut takes none of the owner's usual time, and a live owner has a tick after a late answer. No starved real process was tried.
