# A demoted copy could become cache without having been asked about

Status: fixed.

**How it showed.** An independent review held back the owner's answer. A retained copy was promoted, so the last question left it out. It was then demoted
again, and that answer made it evictable. A retained copy that was being fetched anew after a disk error was left out too, also by a drain.

**Cause.** The end of a round let go of every copy that the round began with and that the owner had not named, whether or not it had been asked about.

**Fix.** A copy that was demoted again during a round waits for the next. A retained copy is asked about even while it is hidden from workers.

**Test.** `Handover.ACopyThatIsPromotedAndDemotedAgainNeedsANewAnswer` and `Handover.ADemotedCopyThatIsBeingFetchedAnewIsAskedAboutToo`.

**Cost.** None.
