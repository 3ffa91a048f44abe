# A node that joined just before a verdict blamed a healthy holder

Status: fixed.

**Who found it.** An independent tester (a model), with the promise check.

**How it showed.** A node restarted while the catalog was away, and its worker called `get`. The node was admitted within a round trip of the verdict, and the call raised `ObjectLost` or `OwnerDied`.

**Cause.** A node that has not joined dials nobody, and its errors say so. Once it had joined they did not, though the silence had all been its own.

**Fix.** For `T/2` after joining, a node blames itself for a party that has been silent for over `T/2`, unless the view has that party down. Without the last condition, a call that began after the join got the wrong error too (seed 90).
A first fix also required that the party had not answered since the join, and so missed a verdict that came between its handshake and its pong.

**Test.** `test_a_holder_is_not_blamed_for_the_time_in_which_the_node_had_not_joined`. It hits the moment only in some runs.
