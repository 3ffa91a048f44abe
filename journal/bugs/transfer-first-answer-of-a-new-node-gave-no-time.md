# On a long path, the first answer of a node that had just started gave no time

Status: fixed.

**How it showed.** An independent tester found it. The round trip was `T/10`, where `T` is `--timeout`, and the owner's node had just started. A cut of `0.45 T` that began 1.7 to 3.2 round trips into the first get gave `OwnerDied` in 20 of 24 runs, and a pause of that node in 10 of 24.

**Cause.** A dialer throws away a connection that may be older than the peer's listener, and dials again. It did so before it told the detector of the signed answer. So that answer did not give [the time that a slow handshake gives](transfer-short-cut-on-a-long-path.md), and the second came too late.

**Fix.** Every signed answer is reported, whatever becomes of its connection. Of nine such cuts and pauses, seven gave the error before and none after.

**Test.** `SlowDial.ReportsAnAnswerThoughItsConnectionIsOlderThanTheListener`.

**Cost.** [A frozen owner can be reported late](transfer-frozen-owner-behind-a-cut-dial.md) after such a cut, as it already could on a node that has run for longer.
