# A long call's lookout stopped after an owner had ended

Status: fixed.

**Who found it.** The simulator, in seed 3000000049 at 7faadad2.

**How it showed.** A stream of 20,000 objects did not report a lost one in time.

**Cause.** The lookout had thousands of questions open to an owner when word of that owner's end came. The questions were dropped, but it kept their places, since it gave up only on those that were still open. So it never looked at the rest of its list.

**Fix.** It also lets go of a question that is neither open nor answered.

**Test.** `LateErrors.AStreamLooksOnAfterTheEndOfAnOwnerThatOwedItLists`.
