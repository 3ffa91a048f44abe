# Under `ulimit -f`, the seal of a draft with an empty end failed

Status: fixed.

**How it showed.** An independent tester of the fixes sealed an empty draft, and one that ended on a huge page, under a limit on the size of files. Both raised `SystemFailure` and were lost (9a, A9). [Copying a draft's ends in](client-sealed-draft-under-a-device.md) had brought it.

**Cause.** Beyond that limit a write goes through a mapping, and a mapping cannot be empty.

**Fix.** A write of no bytes does nothing.

**Test.** `test_drafts_with_an_empty_end_work_under_a_limit_on_files`.

**Cost.** None.
