# A reader outside `--peers` inherited the standing of a home, and relieved the only other primary

Status: fixed.

**How it showed.** By reading, and then in two scripted tests. An object's home was outside `--peers` and ended with its job, and a listed node stood in. The next job's node had the same name,
and read the object before the owner had asked it anything. The owner promoted that copy and demoted the stand-in, so the object would have ended with the second job.
In the other test, a home restarted, read the object, and was then taken off the list. A drain moved the primary to it.

**Cause.** The standing of a home belonged to the name. The [earlier fix](owners-restarted-home-outside-the-list.md) took it away only when an unlisted node said that it had no copy.

**Fix.** Outside the list, a home counts only for the copy that it was given. It loses its standing at a restart, unless the scatter may still be under way, and a copy that it has
merely cached never counts.

A living home outside the list still counts, by design. The user chose it, the ref leads readers to it, and it is hashed and probed like any other holder before a copy is given up.
Promise 6c also requires that it keeps its primary.

**Test.** `Standing.ANewNodeUnderTheNameOfAHomeOutsideTheListDoesNotRelieveItsStandIn` and `Standing.AHomeThatLostItsCopyAndThenLeftTheListIsAReaderLikeAnyOther`.

**Cost.** None.

**Review.** An independent review found nothing, by reading.
