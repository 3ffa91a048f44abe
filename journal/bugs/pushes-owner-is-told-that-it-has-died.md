# A push of a worker's own objects can raise `OwnerDied`

Status: fixed.

**How it showed.** In `make soak-faults`, at seed 12, a worker pushed 16 objects of its own. The destination could receive nothing for `1.5 T`, and `0.2 T` after that healed, the worker's node could send nothing for `0.8 T`.
The push raised `OwnerDied`, though the owner was the caller and was healthy. Cuts that long may fail a push, but with `NodeUnreachable`. It showed once in 2,501 faults. Nothing is lost, and the objects can still be read.

**Cause.** By reading: the destination gave up on the owner, whom it could not hear, and the second cut healed before the sender gave up on the destination. The destination's verdict is passed on unchanged.

**Fix.** A node remembers when each of its owners last left a ping unanswered for a tick. If that was before the push began, the owner cannot be the cause, and the push raises `NodeUnreachable` for its destination.

**Test.** `OwnersNode.BlamesThePathIfAPushsDestinationTakesAHealthyOwnerForDead`. The soak's seed fixes the faults but not the timing, so it was not run again.

**Cost.** None.
