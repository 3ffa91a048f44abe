# Stalled destinations whose blocks fill half of --inflight delay the others

Status: open.

**How it showed.** With `--inflight 1MiB`, two destinations stall with a block of 250 KB each on its way. A push to a third waits until their links are reset, which takes up to 0.4 of `--timeout`, and [more if their round trips were long](transfer-slow-peers-were-reset-for-ever.md). At the default of 64 MiB it takes many more, since [no peer gets more than it leaves the others](pushes-stalled-destination-delayed-others.md).

**Cause.** Promises 4a and 5b conflict here. A peer that will stall looks like any other until it has been sent a block, and 5b entitles it to one. So for any budget, enough such peers fill it. A further block would then break 4a. The only other way is to take a block back by resetting its link, and a stall cannot be told from a slow link without waiting. So some delay cannot be avoided, and the budget comes first.

**Fix.** None for the last case. The delay stays bounded, and fails no call.

**Test.** `test_stalled_destinations_that_fill_the_budget_delay_no_other` is expected to fail.

**Cost.** None.

**Review.** An independent review checked the argument by reading. It holds for as long as a block is the least that can be sent. Smaller pieces would need more stalled peers to fill the budget, and change nothing else.
