# A dataset's last sound primary was demoted on a keeper's old or unconfirmed word

Status: fixed.
Reproducer: `datasets_two_keepers_demote_both_primaries`, `datasets_two_drains_lose_the_only_copy`, `datasets_paused_keeper_demotes_the_last_primary`, `datasets_drain_promotes_a_damaged_copy`

**How it showed.** After drains that had succeeded, or after a keeper's pause, up to half of 100 datasets were lost.

**Cause.** A holder obeyed any order to demote. The keeper went by statuses that had waited in a socket, counted a node as a primary as soon as it had sent the order, and never had a promoted copy hashed. Even a careful keeper's order can arrive late.

**Fix.** The keeper only suggests a handover. The holder stops vouching for others, and lets go when `copies` other nodes answer its own fresh question, each after hashing its copy.
[The design](../../docs/durability.md#giving-up-a-primary) has the rules, and the argument that no order of messages defeats them. A copy is also hashed when it is promoted.

An owner's `Demote` that arrives late on an old connection cannot cost a dataset: it changes only the store's account of an image, which stays pinned.

**Test.** `tests/unit/datasets/handover_test.cc` holds, repeats and reorders messages among real nodes on a simulated clock. `DatasetDisorder.NoOrderOfMessagesLeavesFewerPrimariesThanCopies` does so at random, with forged hints, drains and pauses.
`test_a_drain_does_not_leave_a_dataset_to_a_damaged_copy` uses real processes.

**Cost.** Each handover takes one more round trip, and one hash of the whole dataset on each witness. A promotion takes another hash. `KeepDataset` no longer demotes; `ReleaseDataset`, `AskToVouch` and `Vouch` are new.

**Review.** An independent review found no gap in the argument, by reading. `DatasetTurmoil` runs a dataset's whole life among five nodes, with late, repeated and lost messages, pauses, stalled hashes, drains, crashes and damage. 21,000 seeds lost nothing. Nor did 36 rounds on real processes, each with three drain calls on two nodes while others were frozen, or freezes beyond `--orphan-time`.
