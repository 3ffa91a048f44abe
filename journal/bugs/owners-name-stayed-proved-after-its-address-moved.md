# A node whose address had been taken away still took primaries

Status: fixed.

**How it showed.** Found by reading the code, and reproduced with a forwarded port. A node that had once been dialed lost its address, and then called an owner's node. A scatter to that address succeeded over that connection, although no reader could reach the copy. A drain would have counted on it.

**Cause.** [The proof of a node's name](owners-copied-name-takes-primaries.md) lasted for its life.

**Fix.** The proof lasts while a connection that a peer has dialed is open, and for six timeouts after. Then the node asks to be dialed back, as at first. An address that moves within that time is like a holder that fails just after its copy was made.

**Test.** `test_a_node_whose_address_has_been_taken_away_is_given_no_primary` and `NameProof.LastsWhileADialedConnectionIsOpenAndForAWhileAfter`.

**Cost.** A node that only dials, and is never dialed, needs one more connection for a primary after a rest of six timeouts.

**Review.** An independent tester tried the proof's lapse, and found nothing.
