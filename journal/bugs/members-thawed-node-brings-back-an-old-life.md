# A thawed node brings back a member that has rebooted and left

Status: fixed.

**Who found it.** An independent tester (a model), in 3 of 4 runs.

**How it shows.** While one node is paused, another crashes, restarts without its file of lives, and leaves by SIGTERM. After the thaw, all nodes have it as a member that is down. Lists of jobs with one copy raise `NodeUnreachable`, and `plasmid status` fails, until `plasmid remove`.

**Cause.** [Nothing has proved the first life's end](../lives.md), and the paused node still has its record. Any record of another life replaces a tombstone.

**What was tried.** Only on paper. To bury the first life when the second leaves would destroy the objects of a namesake that runs. To refuse the record leaves the views different for good, since the thawed node keeps it.
A tombstone could carry its life's counter, and outrank older records everywhere. Every restart would then have to outbid one, which changes how nodes join.

**Fix.** The catalog numbers the lives of a name, and records and tombstones carry that term. A later term outranks an earlier one everywhere, and no restart has to outbid anything. See [the decision](../members-in-the-catalog.md).

**Test.** `test_a_member_that_has_rebooted_and_left_stays_gone`, `Members.AThawedNodeBringsBackNoEarlierLife`.
