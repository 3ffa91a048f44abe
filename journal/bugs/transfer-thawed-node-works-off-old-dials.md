# A get can fail while a thawed node that is short of CPU answers old dials

Status: open.

**Found by** the simulator, in seed 9000000273, whose cores are sixteen times slower than usual.

**How it shows.** A get began 62 ms after the owner's node had thawed from a pause of `3.5 T`, and raised `OwnerDied`. Promise 2c has it succeed.

**Cause.** A call to a member that is down has `T/5`. The node spends that on the dials which its kernel accepted during the pause, and a new dial is last in that line. In the experiment `thawed-node`, the get succeeds if nobody called during the pause, and fails if 197 nodes did.

**What was tried.** [Any handshake now counts as an answer](transfer-stale-advice-about-members.md), which saved one reader in this seed. A longer wait would break 3c, since until it answers the node looks frozen.
Not built: to close unanswered each dial whose caller has hung up. That still takes an accept and a close for each, so it would only move the limit.

**Test.** `test_a_get_succeeds_just_after_a_busy_owners_node_has_thawed`, expected to fail. It runs that experiment, which missed its goal with each of eight seeds. The first seed has shifted since 0530c786.
