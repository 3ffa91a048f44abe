# Each later slice of a gather waited anew for a dead node that a repair had chosen

Status: fixed.

**How it showed.** At the simulator's seed 2000007370, the only failure in 115,000 runs, a get had not ended after 1.05 `T`, where `T` is `--timeout`. Its object's home had lost power, and one-way cuts overlapped.

**Cause.** The get was read in slices. The first failed in time, and the second then began a search of its own. Meanwhile the owner had chosen another node for a repair, and named it as unsure. Such a candidate gets a short wait, but that wait was at least 16 ticks from the start of the *search*. The reader had been probing that node for the whole call, and it had already failed.

**Fix.** The short wait for a candidate never outlasts the full one, which runs from the start of the call.

**Test.** `LateErrors.ASearchThatBeginsLateGivesNoNewTimeToANodeThatWasOnlyMeantToGetACopy`, and the seed in `test_a_get_under_overlapping_faults_fails_in_time`.

**Cost.** None.

**Wrong guesses.** That it was [a holder that is named late](transfer-holder-named-late.md). The owner answered throughout.

**Review.** An independent review checked, by reading, that a candidate still gets the 16 ticks from its first probe that promise 2b needs. It found nothing.
