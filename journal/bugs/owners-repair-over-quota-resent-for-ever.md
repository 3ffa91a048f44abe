# A repair that was stuck on a quota sent its objects again and again

Status: fixed.

**How it showed.** A tester noticed the traffic. While every other node was at an owner's `--quota`, each retry of a repair sent the objects to up to eight of them, once in every `--timeout`. Nothing was lost.

**Cause.** A node checked the quota at once only for an offer that it might decline. If the owner insisted, the node took all the bytes, and refused then. It did so for any offer of a detached object, too, if it had none yet from that node, since it did not know which quota applied.

**Fix.** Every offer of a new copy is checked against the quota before it gets room, by the quota that the offer names. The check after the last byte remains, since offers overlap.

**Test.** `test_no_bytes_are_sent_to_nodes_that_are_over_their_quota`.

**Cost.** A free that comes while the bytes would have been on their way no longer makes room for that copy.
