# An error is late if a dead node restarts and freezes at once

Status: open.

**How it showed.** In `make soak-faults`, at seed 3, a get began while its only holder was dead. The holder's node came back after `0.67 T`, and was frozen 10 ms later. `ObjectLost` came `0.9 T` after that, which the check counts as `1.25 T`.
With `--scarce`, at seeds 15 and 8, an owner's node did the same, and was then cut off or killed again. `OwnerDied` came after 1.5 and `1.57 T`. That is three times in [4,994 faults](../runs/soak-1.1.md).

**Cause.** By the times alone: the new node gave one sign of life, but did not yet say that the copy or the owner had gone. Its silence was then counted from that sign. No messages were traced.

**Why it is open.** No fix was built. A reader could take a new incarnation as proof that the old copy has gone, but must first rule out that the node has been given another since. Whether version 1.0 had this bug is not known: its soak did not show it.

**Test.** `test_an_error_is_in_time_though_a_holder_freezes_as_it_restarts`, expected to fail. The seed fixes the faults but not the timing, so the suite does not run it, and a pass proves no fix.

**Cost.** None.
