# An audit could settle a life before its copies were made again

Status: fixed.

**Who found it.** An independent tester (a model) found the first three causes, and reading found the fourth.

**How it showed.** A holder went, and `members_unsettled` was 0 though its repairs had no room. The founder was then paused, and `refs` and `jobs` left its objects out, with no error.

**Cause.** A member said that all was [mended](../lists-by-audits.md) in four cases in which it was not.
- It counted the copies of a suspect. Each node counts to *down* for itself, so the auditor could be a tick ahead. That showed in 3 of 10 clusters.
- It kept its verdict under a digest of the lives that were up. A member's second absence has the digest of its first.
- It counted the copies of a holder that had restarted, until it had heard from the new life.
- It had a founder only suspect, so it did not yet look for an heir, or know that it was one.

**Fix.** A member answers only when it has the same lives absent as the auditor. A holder counts only if it is not suspect, and is the life that the directory knows. Each new question, and each change of the view, starts the look at the records again.

**Test.** The four tests of `LackingCopy` on what stays unsettled.

**Cost.** A steward reads its records twice for an audit, where it read them once.
