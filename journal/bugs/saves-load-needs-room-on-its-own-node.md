# A load into tight stores can find no room on its own node

Status: open.

**Who found it.** The author of the [plan of a load](saves-load-insisted-on-one-home.md) (a model), with random jobs that filled 2 to 4 stores to about 70 to 92%.

**How it showed.** 5 of 83 saves raised `StoreFull` when they were loaded into the emptied cluster. Three were in parts, and the other two had two copies. The save stays sound, and needs a cluster with more room.

**Cause.** Every object passes through the caller's store, which has by then been filled with what it is to keep.

**What was tried.** A load by one command fills its own node last, which mended every such case with one copy. It cannot hold back further copies, which the nodes place, or the objects that other parts send. A fix needs a put that sends an object without holding it whole.

**Test.** `test_what_full_stores_have_held_loads_in_parts`, which is expected to fail.
