# The slices of a gather each waited anew, so its error came late
Status: fixed.
Reproducer: none; the simulator showed it with a cap of six open reads.

**How it showed.** That cap had made a get late, and had been taken out of the simulator untraced. An independent review put it back. Tried in three of seven scenarios instead of one, it made seed 53943 late.

**Cause.** A home had restarted and denied its objects. Each slice's searches then waited 250 ms for reports on their way to the owner, one slice after another. Likewise the silence of a second holder was counted only from when some slice first heard of it.

**Fix.** The grace runs from the first of a home's denials, if no timeout has passed between two of them. A gather that has opened no slice for a tick has all the listed nodes probed, by one watchlist that such gathers share.

**Test.** `Heap.TheSlicesOfAGatherShareOneGraceForAHomeThatHasLostItsCopies`, `Heap.TheSlicesOfAGatherShareOneTimeoutForAllSecondHolders`, and the cap in the simulator.

**Cost.** A node pings all its listed peers while a gather stands still for lack of heap or of places. A holder that is in no list of peers is still counted only once it is named.
