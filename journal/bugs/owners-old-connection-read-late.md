# Messages from an old connection could be read after those of a newer one

Status: fixed.

**How it showed.** Found by reading. A late `Demote` could undo a promotion, and a late `Report` could make an owner forget a primary.

**Cause.** A dialer sends its first messages with its Proof. If those were held up, and the dialer went on to a second connection, the acceptor took
the first for the newer when it arrived.

**Fix.** A node refuses a connection that it accepted before the one that it has last used. A `Demote` also no longer makes anything evictable by
itself.

**Test.** `StarvedNode.ReadsNothingFromAConnectionThatALaterOneHasOvertaken` and `Handover.AStaleDemoteCostsNoCopyAndTheOwnerHearsWhoRefused`.

**Cost.** When dials cross, a sound connection can be refused, and is made again.

**Review.** By reading only. A refused connection costs its dialer a reset, after which every question is asked again. Nothing was found.
