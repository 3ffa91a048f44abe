# Old damage to a cached copy turned a pause of the sound primary into ObjectCorrupt

Status: fixed.

**How it showed.** An independent tester of the nodes found it. A bit flipped in a reader's cached copy, which was replaced. Much later the home was frozen, and a get raised `ObjectCorrupt` and blamed the home. After the thaw the get succeeded.

**Cause.** The owner remembered for good that some copy had been damaged, and gave that as the reason for any later loss.

**Fix.** The owner remembers damage only if the object then has no primary, and forgets it once a primary is confirmed. The get raises `ObjectLost`.

**Test.** `Owner.DoesNotHoldDamageToACacheAgainstASoundPrimary`.

**Cost.** If a copy is damaged while the owner still counts on a primary that has died, readers who did not meet the damage get `ObjectLost`.

**Review.** Two other testers damaged every copy, with one to three copies, and each error was the right one.
