# A drain gave up behind a full node, though another had room

Status: fixed.

**How it showed.** An independent tester of the store found it, with all options at their defaults. Two nodes of 64 MiB had 2 and 14 MiB free, and a third was drained of an object of 4 MiB. The drain gave up after 60 s. A repair was as late for each such node. Nothing was lost.

**Cause.** Both nodes declined, since each had under a quarter of its store to spare. The owner then insisted, beginning with the first in line, where the offer waited for `--full-timeout`. By reading, a node over the owner's quota could use up a drain's patience too, since it took all of an object's bytes before it refused.

**Fix.** A node that declines says whether the object would fit at all, and one that is over the quota declines at once. Both kinds go to the end of the line.

**Test.** `Refusals.AnOwnerThatHasToInsistBeginsWithANodeThatHasRoom` and `Offered.ANodeThatDeclinesSaysWhetherTheObjectWouldFit`. The tester's program passes.

**Cost.** A refusal has one more cause. Such a node stays last in that owner's line until it has taken a copy again, as one that has waited in vain does.
