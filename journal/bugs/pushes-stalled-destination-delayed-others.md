# One stalled destination held up the others for two ticks, or filled the budget

Status: fixed.

**How it showed.** At seeds 518657 and 736374 of the simulator, with `--inflight 1MiB`, a destination froze with one block on its way. The others got nothing for 200 ms, and their pushes took three times as long as the link needed.

**Cause.** That block filled the sender's window until it was overdue. How long that takes follows the link's rate, and the first sample of the rate included all the time for which the link had been idle. So the wait was at its cap of two ticks. Separately, a peer could take a whole window however little was left of the budget, so a few that stalled in turn used it all.

**Fix.** The wait also follows the fastest recent piece, which is a lower bound on the link's rate. And a peer gets no second piece that would leave the others less of the budget than it holds itself.

**Test.** `Windows.ALinkThatHasBeenIdleIsNotTakenForASlowOne`, `Shares.PeersThatStallOneAfterAnotherLeaveSomeOfTheBudget`.

**Cost.** One connection can use only a quarter of `--inflight`, which is more than any window takes.

**Review.** An independent review reran both seeds, and saw that the planted bug `stalled-peer-holds-the-window` is still caught.
