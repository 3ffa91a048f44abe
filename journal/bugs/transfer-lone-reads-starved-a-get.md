# Small reads from a holder starved a large get from it

Status: fixed.
Reproducer: `known_lone_reads_starve_a_get`

**How it showed.** While eight threads read objects of 60 KB over a link of 40 Mbit/s, a get of 1 MB from the same holder received nothing.

**Cause.** A peer with an overdue grant gets one new grant for each piece that lands, and the lane of lone reads was always asked first. The sender had the same flaw: overdue express pieces held back all others.

**Fix.** A lane that a peer owes nothing may always have one grant, and places among the 2,048 grants are kept for that. Express pieces alone hold back no other piece.

**Test.** `BadLinks.LoneReadsThatAreAlwaysOverdueDoNotStarveAGather`, `BadLinks.ExpressPiecesThatAreOverdueDoNotStarveAnotherGrant`.

**Cost.** A peer that has just stalled may hold one more block for each lane.

**Review.** An independent review read the sender's side, and found nothing.
