# The objects of a node that had left could not be freed, and blocked every drain

Status: fixed.
Reproducer: `preempted_owner_blocks_drains`

**How it showed.** After one node had been drained and stopped, its scattered objects stayed on all the others for an hour, and no other drain ended.

**Cause.** Only an owner's node could prove that the owner had ended.

**Fix.** A node that stops or is removed is gone in [every view](../membership.md), and holders then drop its owners' copies.

**Test.** `Absence.TheOwnersOfANodeThatIsGoneHaveEndedAndTheirCopiesGo`.

**Cost.** Removing a node that still lives costs its workers the copies that other nodes held.
