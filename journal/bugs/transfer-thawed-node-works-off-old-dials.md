# A get can fail while a thawed node that is short of CPU answers old dials

Status: open.

**Found by** the simulator, in seed 9000000273, whose cores are sixteen times slower than usual.

**How it shows.** A get began 62 ms after the owner's node had thawed from a pause of `3.5 T`, and raised `OwnerDied`. Promise 2c has it succeed.

**Cause.** A call to a member that is down has `T/5`. The node took most of that to answer anybody, probably because of the dials that its kernel had accepted meanwhile. The reader's own dial timed out just then, and its next went to the end of that line.

**What was tried.** [Any handshake now counts as an answer](transfer-stale-advice-about-members.md), which saved one reader in this seed. A longer wait would break 3c. Not tried: to keep a dial open while a new call waits for it.

**Test.** `test_a_get_succeeds_just_after_a_busy_owners_node_has_thawed`, expected to fail. Later changes have shifted the seed, so it no longer shows the bug. It did at 0530c786.
