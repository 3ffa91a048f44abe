# A count of detached objects was short if a node was cut off before it had joined

Status: fixed.

**Who found it.** The simulator, with seed 17000002608 at 5ac7237f.

**How it showed.** `jobs` counted 16 of at least 18 detached objects, with no error. One node had been cut off 0.13 s after the cluster's start.

**Cause.** A node's first put with one copy [needs a witness](../lists-by-audits.md), unless the node has not joined. We had assumed that nobody can know of such a node. But in a cold start nodes hear of each other `T/2` before they join.

**Fix.** A node that has not joined needs a witness as soon as it has heard of any member.

**Test.** `ANodeThatHasHeardOfAMemberButHasNotJoinedSavesNothingUnannounced`.

**Cost.** Such a node cannot make a job, or its first detached object, until the heal.
