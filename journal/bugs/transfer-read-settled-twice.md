# A read that settled twice crashed its node

Status: fixed.

**Who found it.** An independent tester (a model), with seed 6000000715 of `scarce-heap` at 773a9b69.

**How it showed.** The node died of a null pointer as it answered a gather, and so lost all that it held. The gather had counted all its objects as settled, while one had neither a copy nor an error.

**Cause.** A read with no copy of its own asks for room. If there is none, it begins to watch its owner, and that fails the read at once if the owner has already timed out. The read then went on to wait for room as if nothing had happened. When the room came, it failed and was counted again.
So it took a long gather whose later slice opened after its owner's silence, a copy that had been dropped meanwhile, and a full store or heap.

**How it was traced.** A check that a read settles only once gave the second settling's stack. The first guess had been a slice that is opened over objects which have already failed, but slices allow for those.

**Fix.** A read that has failed tells the line for room that it is done. The check stays, since a second settling is never harmless.

**Test.** `LateReads.ThatFindNoRoomAndAFailedOwnerSettleOnce`.

**Cost.** None.
