# An owner whose answers were very late lost its copies as orphans

Status: fixed.

**How it showed.** Seed 9000001977, of the kind `busy`, failed the check of promise 2a. One node ran 256 times slower for good, and `--orphan-time` was 12 s. At 79633119 a holder dropped a primary 9 s after the owner on that node had last answered it.

**Cause.** The orphan time ran on the failure detector's clock, which dates a proof by its question. That is right for a lease, and wrong for destroying data: the newest answer was to a ping of 18 s before.
The same held for a job, whose count ran while the view had its creator's node down, whatever that node was still sending. At the default of an hour, either needs a node that stays that slow for an hour.

**Fix.** Any answer of the owner's restarts the count when it arrives, and any message from the creator's node restarts a job's.

**The check was wrong too.** At 095eb1ec the same seed drops the primary after the slow node has finished no handshake for over 12 s. That is silence, and promise 2c allows the drop, but the check knew only pauses and cuts.
It now also excuses a holder that has read no answer for the orphan time, by the wiretap, from an owner whose node is starved.

**What is left.** The seed now keeps its primary, and fails later: a put with two copies on the starved node neither ends nor fails, since its peers give up on each handshake.

**Test.** `Lease.CopiesAreNoOrphansWhileLateAnswersArrive`.

**Cost.** None.
