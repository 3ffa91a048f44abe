# A holder that missed a free keeps its copy if the free's node restarts and the others are short of heap

Status: open.

**How it showed.** It follows from [the bound on remembered frees](datasets-frees-and-keepers-exhausted-the-heap.md), and a unit test confirms it. A holder is cut off while its dataset is freed. The node that was asked for the free restarts.
The other nodes have forgotten the free, since they are short of heap and at least 256 later frees have come. The holder then keeps its copy, and the name can be opened again. Promise 10d excuses this only if those others have restarted too.

**Cause.** Only the node that was asked for a free knows who has missed it, and only in memory. The others cannot tell that free from those that everybody has heard, and forget the oldest.

**Fix.** None, and none was built. To forget nothing got nodes killed for their heap. The free's node could tell the first four in the key's ranking who has missed it, but they would need heap for that too, and a free would have to fail when they have none.
Until then, free the name again: `plasmid ls` shows it.

**Test.** `test_a_missed_free_outlasts_its_nodes_restart_on_short_heaps` is expected to fail. It runs a unit test. `MissedFree.OutlastsItsNodesRestart` is the same case with few frees, and passes.

**Cost.** None.
