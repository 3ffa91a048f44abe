# An error is late if a dead node restarts and freezes at once

Status: fixed.

**How it showed.** In `make soak-faults`, at seed 3, a get began while its only holder was dead. The holder's node came back after `0.67 T`, and was frozen 10 ms later. `ObjectLost` came `0.9 T` after that, which the check counts as `1.25 T`.
With `--scarce`, at seeds 15 and 8, an owner's node did the same, and was then cut off or killed again. `OwnerDied` came after 1.5 and `1.57 T`. That is three times in [4,994 faults](../runs/soak-1.1.md).

**Cause.** By the times alone: the new node gave one sign of life, but did not yet say that the copy or the owner had gone. Its silence was then counted from that sign. No messages were traced.

**Fix.** An owner that has ended gives no pong, so only the time that a slow answer earns its node can have delayed `OwnerDied`. A node listens before it commits its store, which makes its first handshake slow.
That handshake now earns no new timeout if the node has refused dials for `T/2`. To ignore it after any refusal was tried first, and gave false errors in 7 of 1,000 `far` seeds instead of 1.
If a new holder gets a pong through and not its denial, the error is still late. That is [the conflict of two faults with a pong between them](transfer-holder-named-late.md).

**Test.** `FirstDial.ADeadNodeThatRestartsAndFreezesAtOnceGetsNoNewTimeout`. The cause rests on reading: 32 tries on real nodes did not show the bug before the fix.

**Cost.** None.
