# A holder's death turned a reader's whole cache into primaries

Status: fixed.

**How it showed.** An independent tester of the nodes found it. A node with a store of 64 MiB had read 60 MiB from one home, which was then killed. Its gets of other objects raised `StoreFull` from then on, while two nodes were empty.

**Cause.** [Other promotions leave readers a quarter of the store](owners-drain-filled-a-reader.md), but that of a last copy could not be declined. Once promoted, the object was saved, so nothing moved it.

**Fix.** A node refuses that promotion too, and retains the copy until it is saved elsewhere. If no other node takes it, the owner asks again, and the node then agrees.

**Test.** `test_last_copies_that_would_fill_a_reader_are_saved_elsewhere`.

**Cost.** A transfer where a promotion used to do. Until it is over, the retained copies take the readers' room.
