# A drain took a brief refusal for an owner's death

Status: fixed.

**How it showed.** In an independent review, an owner was paused and its node refused one connection. A drain then succeeded without asking about the copies that it
cached for that owner. An owner whose node had refused for longer was not asked again when it came back, however long the drain went on.

**Cause.** The excuse rested on the cause of the last failed dial, and lasted for the whole drain.

**Fix.** The node itself must have answered nothing for a timeout, and the excuse ends with its next answer.

**Test.** `Handover.ARefusalAtTheEndOfAnOwnersSilenceExcusesNothing` and `Handover.AnOwnerIsExcusedOnlyWhileItsNodeRefuses`.

**Cost.** While an answer is late, the owner's node is probed as well as the owner.

**Wrong guesses.** That no owner need be excused. Then every crash of a node would hold up, for `--orphan-time`, the drains of all that had read from its workers.
