# A cut of just under half a timeout can give an error on a path with a long round trip

Status: open.
Reproducer: `known_short_cut_on_a_long_path_gives_an_error`

**How it showed.** With a round trip of a tenth of `--timeout`, and a cut of 0.48 of it, about half of the gets raised `OwnerDied`. The promise check's profile `slow` met the same where [Plasmid's own queues](transfer-first-burst-filled-a-slow-link.md) made the round trip long.

**Cause.** TCP broke both connections just before the cut ended. A new one takes four round trips with `--encrypt`, which is 8 ticks, and only about 6 were left.

**Fix.** In part. On a long path the probe link is now kept through the cut, and retransmits sooner and at even intervals. A proof that took one or two ticks to come earns that much more time, which still ends within a timeout. Errors fell from about one cut in two to 2 in 24. In those that were traced, the probe link survived, but the far end's kernel was slow to send its lost pongs again, and later pongs waited behind them. The next thing to try is a spare connection that stays idle until half a timeout of silence has passed. A call that must dial during such a cut cannot succeed at all: 9.6 ticks and four round trips leave no margin.

**Test.** `Detection.APartyOnALongPathHasAWholeTimeoutFromItsLastQuestion` for the part that is fixed, and `test_a_short_cut_on_a_long_path_gives_no_error`, which is expected to fail.

**Cost.** On such a path an error comes up to two ticks later. The sooner retransmission needs Linux 6.15.

**Review.** An independent review fixed two causes of the errors in the profile `slow`. One, that [hedged dials never opened](transfer-hedges-never-opened-on-a-slow-path.md), concerns this path too. The reproducer then gave no error in 8 cuts, which is too few to call it fixed. With both fixes, the profile `slow` [still gave 2 false errors in 907 calls](../runs/promise-check-1.1.md#the-violations-after-the-fixes), so a slow and full link is enough.
