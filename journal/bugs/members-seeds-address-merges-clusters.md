# A departed seed's address merged two clusters that share a secret

Status: fixed.

**Who found it.** An independent tester (a model).

**How it showed.** A cluster's seed left, and its address went to a member of another cluster with the same secret. The two clusters merged. Objects then got all their copies on the other cluster's nodes, and were lost when that was discarded.

**Cause.** A node accepted any cluster at an address in its `--join`, however long it had been in one. bdb08c49 had closed this only for the addresses of other members, on the guess that a seed cannot be checked because it may restart with other options.

**Fix.** Once a node has heard of the member at a seed's address, it looks for that member there, as at any other address. A seed with new options is still found if they name no other node, or lead it to a member, or if it could found a cluster and its last life knew the caller. The first fix welcomed the caller at any node that was its own seed, and a tester merged two clusters by listing all of one's nodes in its `--join`. That tester also split a cluster by restarting its seeds together with a longer `--peers`. Tombstones now pass on the digest of a member's options, so a node that came later can look for it too.

A node that *starts* joins whatever runs at the addresses that it is given. Nothing else tells it which cluster was meant, so only a secret for each cluster guards against a wrong `--join`.

**Test.** `test_a_departed_seeds_address_does_not_merge_two_clusters`, `CatchingUp.AnotherClustersNodeAtADepartedSeedsAddressIsOnlySilence`, `CatchingUp.ASeedIsFoundAgainThoughItsOptionsHaveChanged`, `CatchingUp.AMemberIsFoundAgainByNodesThatCameAfterItLeft`.

**Cost.** A seed that restarts with a new `--join`, whose other nodes are all away, can stay outside until one of those returns. Seeds that restart together with new options, and without their files of lives, are a new cluster. Restart the other members to join it.
