# A list's later part gave a silent catalog a new timeout

Status: fixed.

**Who found it.** An independent tester (a model), with the promise check.

**How it showed.** A node was cut from all others just after `datasets.ls` had begun, and the call raised after `1.6 T`.

**Cause.** By reading: the first part gave up on its stewards after `0.85 T`, and dropped its unanswered question to the catalog. The next question then had `0.8 T` of its own.

**Fix.** A list counts the catalog's silence from when that began, or from the start of the list if that is later. A part that follows a gap has had its time.

**Test.** `OpenShare.AListsLaterPartGivesASilentCatalogNoNewTimeout`.
