# At the spill limit, a dataset's primary can split the room to read a spilled object back

Status: fixed.

**How it showed.** An independent tester found it in plain use (9c, 9g). A node has a store of 32 MiB and a spill file of 32 MiB. Put 8 MiB, seven objects of 1 MiB, a dataset of 5 MiB, and then objects of 1 MiB until `StoreFull`. Every `get` of the first object on that node then raises `StoreFull`, with 9 MiB free.
It showed in 6 of 60 random fills, one of them with ten datasets of only 0.5 MiB, and never without datasets. Nothing is lost: other nodes are served from the spill file, and the node itself can read the object once enough has been freed.

**Cause.** `Admission::with_headroom` counts bytes, not one stretch. The headroom ends up on both sides of the dataset, [which fits in neither hole](datasets-large-primary-cannot-move.md). The compactor moves no object past it, and nothing more can be spilled.

**Fix.** None was built. Two were weighed. A put at the spill limit could be refused unless one stretch keeps the headroom, but only a survey can tell that, and pins would make it refuse puts that fit. Or the compactor could move objects past a dataset into a hole.
Either changes what every put near the limit does, which was too much risk for a false error just before a release.

**Test.** `test_a_spilled_object_is_read_back_beside_a_primary_at_the_spill_limit`.

**Cost.** None.

**Later fix.** The object is [paged](../fragmentation.md) over both sides. The headroom also allows for the ends of pages, which paging cannot use.
