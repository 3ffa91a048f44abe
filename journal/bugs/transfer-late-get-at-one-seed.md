# A get can fail late when several cuts and crashes overlap

Status: open.

**How it showed.** At the simulator's seed 2000007370, the only failure in 115,000 runs, a get had not ended after 1.05 `T`, where `T` is `--timeout`. Its object's home had lost power, and one-way cuts overlapped.

**Cause.** Not traced. The reader was given the owner's list of holders 0.9 `T` into the call, so this may be the case of [a holder that is named late](transfer-holder-named-late.md).

**Fix.** None was tried.

**Test.** `test_a_get_under_overlapping_faults_fails_in_time`, which is expected to fail.

**Cost.** None.
