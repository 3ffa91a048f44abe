# A push of a worker's own objects can raise `OwnerDied`

Status: open.

**How it showed.** In `make soak-faults`, at seed 12, a worker pushed 16 objects of its own. The destination could receive nothing for `1.5 T`, and `0.2 T` after that healed, the worker's node could send nothing for `0.8 T`.
The push raised `OwnerDied`, though the owner was the caller and was healthy. Cuts that long may fail a push, but with `NodeUnreachable`. It showed once in 2,501 faults. Nothing is lost, and the objects can still be read.

**Cause.** By reading: the destination gave up on the owner, whom it could not hear, and the second cut healed before the sender gave up on the destination. The destination's verdict is passed on unchanged.

**Why it is open.** No fix was built. A scatter turns that verdict into `NodeUnreachable`. For a push that would blame a healthy destination whenever the owner itself had been paused, so the node must first remember its workers' pauses.

**Test.** `test_a_push_of_a_healthy_workers_own_objects_gives_no_owner_died`, expected to fail. The seed fixes the faults but not the timing, so the suite does not run it, and a pass proves no fix.

**Cost.** None.
