# A freed dataset stayed listed on a node that was cut off from its steward

Status: fixed.

**How it showed.** [The promise check](../runs/promise-check-2.0.md), with seeds 5703, 5704 and 5801, gave violations of `dataset_gone`: 13 and 11 for the first two. The node had been cut off from the one that put the dataset, but not from the one that freed it.

**Cause.** The steward waits `T/10` for its holders, and then answered `Freed` as if it had told them all. So the caller told nobody else, and a holder that was no recorder kept its copy until the cut ended. A recorder that relays for a dead steward passed over suspects in the same way.

**Fix.** `Freed` names the holders that have not confirmed, and the caller's node sends each the free itself, once. It does not wait for them, since the steward goes on repeating its own `Drop`.
The other way was to answer as if no holder had been told. Every free would then go to all members for as long as one holder was silent.

**Test.** `FreeBesideACut`, for a cut that is new, one that is old, and a dead steward.
