# Idle jobs slowed a drain

Status: fixed.

**Who found it.** An independent tester (a model).

**How it showed.** Beside 1,000 idle jobs, a drain that needed 6 s had moved a third of its objects after 25 s.

**Cause.** The window of open handovers was divided among all owners, even those with nothing left to move.

**Fix.** It is divided among those that have work.

**Test.** `Handover.OwnersThatAreDoneTakeNoneOfADrainsWindow`.

**Cost.** None. Each round of the node's loop still visits every steward, which slows puts beside many jobs.
