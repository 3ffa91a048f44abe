# A node that thawed during a dial gave its frozen owner more time

Status: fixed.
Reproducer: none; an independent tester of earlier fixes found it.

**How it showed.** An owner was stopped and its node frozen, and a node with no connection there began a get. If the node thawed after 0.84 to 0.89 `T`, `OwnerDied` came after `1.4 T`.

**Cause.** The dial had begun again at tick 16, so its handshake was slow, and earned the owner `T` from then. A quick pong from the node takes that time back. But the reader pinged only the owner, and the node not until half of the time had passed.

**Fix.** The node is pinged as soon as it has answered a slow handshake. A quick pong leaves its owners 2 ticks. A slow answer to a connection's first questions takes no time away, since [the owner's pong may be queued behind it](transfer-slow-answer-ended-an-owners-time.md). The node is then pinged once more.

**Test.** `FirstDial.AFrozenOwnerIsReportedInTimeThoughNothingElseIsAskedOfItsThawedNode` and `FirstDial.ASlowPongToTheConnectionsFirstPingTakesNoneOfTheOwnersTime`. The tester's program now gets the error after `0.95 T`.

**Cost.** One more ping after each slow handshake. A node that thaws in the last 2 ticks of the timeout [still makes the error late](transfer-frozen-owner-behind-a-cut-dial.md), by up to `0.1 T`.

**Review.** Another tester tried 28 moments for the thaw, and each error came within `0.95 T`.
