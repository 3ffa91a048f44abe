# A drain gave up behind a full node, though another had room

Status: fixed.

**How it showed.** An independent tester of the store found it, with all options at their defaults. Two nodes of 64 MiB had 2 and 14 MiB free, and a third was drained of an object of 4 MiB. The drain gave up after 60 s. A repair was as late for each such node. Nothing was lost.

**Cause.** Both nodes declined, since each had under a quarter of its store to spare. The owner then insisted, beginning with the first in line, where the offer waited for `--full-timeout`. By reading, a node over the owner's quota could use up a drain's patience too, since it took all of an object's bytes before it refused.

**Fix.** A node that declines says whether the object would fit at all, and one that is over the quota declines at once. An owner that insists tries both kinds last.

**Test.** `Refusals.AnOwnerThatHasToInsistBeginsWithANodeThatHasRoom` and `Offered.ANodeThatDeclinesSaysWhetherTheObjectWouldFit`. The tester's program passes.

**Cost.** A refusal has one more cause.

**Review.** At first such a node went to the end of the line for every offer, until it had taken a copy. Another tester found that a node which had been emptied was then never asked, while copies filled eight crowded ones: `Refusals.ANodeThatOnceHadNoRoomIsAskedAgainBeforeTheOwnerInsists`.

Then the owner remembered only whether the last object that a node declined would have fitted. A third tester found that one small object among large ones brought the bug back. The owner now keeps, for each node, the least size that it takes not to fit: `Refusals.RoomForASmallObjectIsNotTakenForRoomForALargeOne`. Objects that [fit one by one but not together](owners-insist-on-more-than-fits.md) were left, and are fixed too.
