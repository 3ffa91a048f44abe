# A cut of just under half a timeout gave an error on a path with a long round trip

Status: fixed.
Reproducer: `known_short_cut_on_a_long_path_gives_an_error`

**How it showed.** With a round trip of a tenth of `--timeout`, and a cut of 0.48 of it, about half of the gets raised `OwnerDied`. The promise check's profile `slow` met the same where [Plasmid's own queues](transfer-first-burst-filled-a-slow-link.md) made the round trip long.

**Cause.** TCP broke both connections just before the cut ended. A new one takes four round trips with `--encrypt`, which is 8 ticks, and only about 6 were left. A connection that survives is little better, since it is silent until the kernels at both ends have retransmitted. In `slow`, a reader could also grant 12 blocks at once, which is 6 ticks of its link.

**Fix.** A path whose round trip is at least half a tick gets a third connection, the spare. It carries nothing until a proof is 13 ticks overdue. A short cut is over by then, so the pong takes one round trip.
The other connections of such a path are kept through the cut, and retransmit sooner. That covers the time before the spare is open.
A cut in the first handshake leaves no time at all, and gave an error in 12 of 14 tries. So a node's signed answer to a `Hello`, if it is slow, gives its parties a timeout from that `Hello`. The node's first pong ends that allowance, so a frozen owner is still reported in time. A ping that waited for its connection proves life as of the end of the handshake. Cuts that began at any tick of a first get, or of a get after a rest, then gave no error.
The [congestion window](transfer-incast-on-a-shallow-switch.md) shortens the queue at a slow reader.
The profile `slow`, with cuts as its only fault, then had no violation in 174 cuts. It had [2 in 122 faults](../runs/promise-check-1.1.md#the-violations-after-the-fixes) before, so that alone is weak evidence. A later run gave the error again, so the case of [a link that is slow and full](transfer-short-cut-on-a-slow-full-link.md) is open.

**Test.** `SpareLink.*`, `FirstDial.*`, `Detection.APartyOnALongPathHasAWholeTimeoutFromItsLastQuestion` and `test_a_short_cut_on_a_long_path_gives_no_error`. The simulator has no long paths.

**Cost.** A third connection on such a path, and a new purpose in the `Hello`. An error there comes up to two ticks later, which is still in time. If a cut interrupts the first dial and the owner is also frozen, [the error is late](transfer-frozen-owner-behind-a-cut-dial.md). The sooner retransmission needs Linux 6.15, but the spare does not.

**Wrong guesses.** That it was enough to keep the probe link through the cut. Errors fell only to 2 in 24 cuts: the far end's kernel was slow to send its lost pongs again, and later pongs waited behind them. [Hedged dials that never opened](transfer-hedges-never-opened-on-a-slow-path.md) were another cause, but not the last.

**Review.** An independent review found that [a handshake also gave time with no cut at all](transfer-redial-renewed-a-frozen-owner.md), and fixed that. After three cuts, two far nodes kept two connections, sent three packets or fewer each in six idle timeouts, and closed both connections when one node was killed. A lack of descriptors was checked only by reading: a spare counts as idle, so it gives way.
An independent tester later found two cuts of a first dial that still gave the error: [to a node that has just started](transfer-first-answer-of-a-new-node-gave-no-time.md), and [one that loses the first answer](transfer-short-cut-loses-the-first-answer.md). Both are fixed, and so is [the same for a push](pushes-short-cut-on-a-long-path.md).

**Since then** the spare, its tests and the longer TCP timeout [have been removed](../failure-detector.md). The time that a slow handshake earns is enough for this case.
