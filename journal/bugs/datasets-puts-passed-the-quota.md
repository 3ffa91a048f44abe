# Puts of datasets that overlapped all passed --quota

Status: fixed.
Reproducer: `datasets_puts_at_once_pass_the_quota`

**How it showed.** Eight puts of 8 MiB succeeded under a quota of 10 MiB.

**Cause.** Only whole primaries counted, and a cached copy was promoted whatever the quota.

**Fix.** A primary counts from the moment that its put or its order is accepted, and every order is checked, also for a cached copy.

**Test.** `DatasetPuts.ThoseThatOverlapShareTheQuota`, `DatasetPuts.OrdersFromSeveralNodesShareTheQuotaOfTheirTarget` and `DatasetPuts.ACachedCopyIsNotPromotedBeyondTheQuota`.

**Cost.** A node that is at its quota no longer takes over a primary, even of a dataset that it has cached.

**Review.** An independent review found nothing, by reading and by running the reproducer again.
