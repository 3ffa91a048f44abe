# An owner waited for the check of an object that had been freed

Status: fixed.

**How it showed.** The directory fuzzer found an owner that never came to rest. This was in no release.

**Cause.** An inspection waited until each holder had answered or been taken for dead. An owner with no objects left probes nobody, so neither had to happen.

**Fix.** The check is cancelled once all its objects are freed.

**Test.** `Inspection.TheCheckOfAnObjectThatIsFreedMeanwhileIsNotAwaited`.

**Cost.** None.
