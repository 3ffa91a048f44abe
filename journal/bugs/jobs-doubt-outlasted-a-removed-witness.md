# A doubt did not end when a removed witness returned

Status: fixed.

**Who found it.** An independent tester (a model).

**How it showed.** A writer crashed while a bystander was paused. The bystander was removed, woke, and joined again, and `refs` went on raising `ObjectLost`.

**Cause.** A company names members by their incarnation in the view, and a removed node rejoins under a new one. So its answer struck nobody from the missing.

**Fix.** The catalog compares witnesses by their process, as it already did to see whom it hears.

**Test.** `CatalogShares.AWitnessThatHasRejoinedAfterItsRemovalEndsADoubt`.

**Cost.** None.
