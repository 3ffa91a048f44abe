# A put's path could not be made while other threads made theirs

Status: fixed.

**How it showed.** In an independent review, 18 of 5,439 uses of `Dataset.path` on a put, from 16 threads, raised `SystemFailure`. Nothing had failed. The bug came with [covers](../covers.md), and was in no release.

**Cause.** Each new temporary directory sweeps those that nobody has locked. A sweep could lock a directory that had just been made, and its maker's five tries then passed at once.

**Fix.** The maker waits for the lock, and makes the directory again for as long as sweeps remove it.

**Test.** `TemporaryDirectory.ManyMadeAtOnceOutlastEachOthersSweeps`, which counted 37 failures without the fix.

**Cost.** A process that is stopped in the middle of removing that very directory holds its maker up.
