# A rolling restart that named a member as the new seed split the cluster

Status: fixed.

**Who found it.** An independent tester (a model).

**How it showed.** All nodes had `--join A`. A was retired, the shared file got `--join B`, and B was restarted first. It founded a second cluster, listed no jobs and called datasets lost. Each restarted node joined it, and the last old node stayed for ever with all the data. A move from `--peers` to `--join` did the same.

**Cause.** New options were taken to mean [another cluster](members-seeds-address-merges-clusters.md), so B refused the members' dials. Only a node that could already found a cluster noted any members in its file of lives, and never those in `--peers`.

**Fix.** Every node notes up to eight members. A node that is its own only seed dials them, whatever its options were before, and founds nothing alone while one is silent.

**What was not chosen.** The tester proposed that any caller whom the last life knew be welcome. A machine that is moved to another running cluster would then merge the two. A node that is its own only seed has no running cluster that it could bring along.

**What failed.** A second tester broke the first fix, 36ed50a1, twice. An older rule welcomed any noted member that dialed its seed, which had been safe only because plain members noted none. So a moved member did merge two clusters. The file now says which members a founder knew. And a new cluster took over the old one's silent members, so that its lists raised. They are now missed only if the options are unchanged.

**Test.** `test_a_rolling_restart_can_name_a_new_seed`, `CatchingUp.AMemberThatBecomesTheSeedStaysInItsCluster` and `CatchingUp.AListedMemberThatBecomesTheSeedWaitsForItsClusterBehindACut` fail without the fix. `CatchingUp.AMemberThatMovesBringsNoNodeThatHadJoinedThroughIt` and `CatchingUp.AMemberThatSeedsANewClusterDoesNotMakeItMissTheOldOne` fail with the first fix.

**Cost.** Every node writes its file of lives when those eight change. A member that is to be the first node of a new cluster with the same secret needs that file deleted, or it returns to its old cluster. With another secret it waits for a second node.
