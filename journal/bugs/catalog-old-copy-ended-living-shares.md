# An old copy of the catalog had objects dropped, or called freed, that nobody had freed

Status: fixed.

**Who found it.** An independent tester (a model).

**How it showed.** A share was closed, the catalog backed up, and the share opened again for a second object. With the backup running and the founder dead, the free of the first object dropped the second. And an object of a share that was founded after the backup gave `ObjectFreed` while its holder was paused.

**Cause.** Holders knew only a share's first opening, so a copy that had missed a later one passed for the latest. A peer's word that a share had ended, and the catalog's notices, were believed with no position at all. A catalog called any unknown share of one of its members gone.

**Fix.** Each opening renews the share's position, which goes with the next description to each holder. A reply ends a share only if its question had that position, a notice only if the node has followed the catalog past it, and a peer's word only if it covers that opening. Otherwise the node asks the catalog.
The catalog records the highest share number that each incarnation has founded. It calls a higher one gone only if that incarnation has ended, or has been welcomed since the catalog's start.
That was not enough: in 10 of 79 seeds the old copy forgot the reopened share, and a reader that reached no holder called its later objects freed. So the catalog also keeps an empty share until it has heard the founder since its start.

**Test.** The simulator's `old-catalog` seeds, `EndedJobs.APeersWordEndsAShareOnlyIfItCoversTheLatestOpening` and `CatalogShares.AnOldCopyCallsOnlyThoseSharesGoneWhoseFoundingItHas`.

**Cost.** An empty share of a founder that vanished before the catalog's last start keeps its rows until its job ends. One more row in the commit that founds a share, and one description for each holder and opening. A freed object whose founder vanished before the upgrade may give `ObjectLost`.
