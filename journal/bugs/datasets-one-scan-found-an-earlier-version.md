# One unlucky scan could pass an earlier version of files in tmpfs for the current one

Status: fixed.

**How it showed.** Found by reading the code. Two files in tmpfs had once been 0 and 1, and a node had that version. A writer with mappings later moved between the hashing of the first and of the second, and the open gave 0 and 1, which the files never were during the call.

**Cause.** [A load scans such files 17 times](datasets-hashed-files-of-several-moments.md), but an open that found a copy scanned them once.

**Fix.** If a hashed file may have a writer, such an open also scans up to 16 more times, and starts again at any difference. It begins no further scan after a second.

**Test.** `test_one_unlucky_scan_does_not_pass_an_earlier_version_for_current`.

**Cost.** Each open of such files, which include another user's in tmpfs, takes up to a second and one scan more. [A writer that keeps step](datasets-writer-in-step-with-the-hashing.md) beats any number of scans.
