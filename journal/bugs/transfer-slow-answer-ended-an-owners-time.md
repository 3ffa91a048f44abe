# A node's slow answer took away the time that its owner's pong needed

Status: fixed.
Reproducer: none; the simulator showed it at seeds 73999 and 719999, at commit c1cf56c.

**How it showed.** The source of a broadcast to 1,000 nodes had a link of 1.15 MB/s, and was cut off from half of them for `0.45 T`. A reader dialed again, heard from the node, and then gave `OwnerDied` while the owner's pong was in the source's queue.

**Cause.** A slow handshake earns a node's owners `T`. Any slow answer from the node cut that to 4 ticks, however long the answer had taken. But an owner's pong leaves a moment after its node's answer to a `Query`, and so waits for one more turn of all the connections. That turn is the longer one while a crowd comes back.

**Fix.** After a slow answer the owner has twice the time that the answer took, if that is over 4 ticks, and never more than the handshake gave. A slow answer to the connection's first questions takes no time away. The node is also pinged at once. If a pause or a cut had held up the answer, its pong is quick, and leaves the owner 2 ticks.

**Test.** `FirstDial.ALiveOwnersPongMayWaitLongerThanItsNodesAnswerDid`, and `FirstDial.AFrozenOwnerIsReportedInTimeThoughItsNodesFirstAnswerWaitedForAThaw`, whose error used to be late. Both seeds pass.

**Cost.** One more ping after each slow handshake. On a long path, [a frozen owner behind a cut dial](transfer-frozen-owner-behind-a-cut-dial.md) can be reported one round trip later than it was.

**Review.** An independent tester made 108 runs with cuts and pauses on round trips of up to `T/20`, and got no error. [At `T/10` there was one](transfer-short-cut-loses-the-first-answer.md).
