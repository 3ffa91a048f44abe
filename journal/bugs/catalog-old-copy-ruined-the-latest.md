# A node that had written to an old copy made the latest directory unusable

Status: fixed.

**Who found it.** An independent tester (a model).

**How it showed.** The operator followed the manual, and started the latest directory again. One hello of that node had it marked as outdated on disk, and all keys and lists were lost.

**Cause.** Any higher revision counted as proof that a copy was old. An old copy that has gone its own way can simply have made more commits.

**Fix.** A copy is marked only by a position that continues its own last one: a later revision of the same epoch, or an epoch that began just there. Half of an epoch's id is now a hash of the position that it began from. A node's hello has its last position in each of 16 epochs, so a backup from several starts ago is still marked. Another tester showed that this missed a backup from before the nodes' own starts. So a node is also told where each earlier epoch ended. If a catalog that refuses it as old lies within that history, its next hello says so. Any other disagreement only stops the catalog while that node runs.

**Test.** `Spine.ANodeThatHasFollowedAnOldCopyFurtherDoesNotRuinTheLatest`, `ACopyFromManyStartsAgoIsOldForGood` and `ACopyFromBeforeEveryNodesStartIsOldForGood`.

**Cost.** The hello is 272 bytes longer, and a welcome brings 16 bytes for each epoch. An old copy that has made commits of its own serves again once every node that knows better has gone.
