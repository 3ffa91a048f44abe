# Pushed copies that had been declined got their owner's node killed when they became the last

Status: fixed.

**How it showed.** An independent tester of earlier fixes found it. A node with 64 MiB of heap owned 1.5 million detached objects, each with two recorded holders and a [declined pushed copy](store-declined-pushes-vanished.md) on a third. The first two froze, and the kernel killed the owner's node. All its detached objects were lost.

**Cause.** What may be a last copy was recorded without asking for heap, at 64 bytes each. That was bounded while a declined copy lasted only as long as its pins.

**Fix.** A last copy takes the place of a node that had no copy, or of a cached copy on a node that is taken for dead. That node's lease is not renewed until it has reported all its copies again, so no free misses it. Otherwise the copy asks for heap, and is declined if there is none. A drain's question records nothing that takes heap.

**Test.** `Declined.ALastCopyTakesThePlaceOfASilentCachedOneWhoseHolderMustReportAgain` and `Declined.EvenALastCopyIsIfItWouldTakeHeapThatTheNodeLacks`. The tester's script now leaves the node running and every object readable.

**Cost.** If both recorded holders may have primaries and the heap is used up, a last copy is not promoted until there is heap. It can be evicted meanwhile. To lose the owner's node would lose more.
