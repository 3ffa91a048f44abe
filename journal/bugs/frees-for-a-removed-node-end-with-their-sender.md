# A free for a removed node's worker is lost if the asking node restarts

Status: open.

**Who found it.** A developer (a model), by reading the fix of the case with one fault.

**How it showed.** A worker's node is frozen and removed, and another node frees its object. That node restarts, and the removed one then thaws. The object is served again. It is also served for a moment after the return, and if over 65,000 later frees of that kind have pushed it out.

**Cause.** Only the node that answered the free keeps it, in memory.

**What was tried.** [Keeping it there](frees-removed-node-served-a-freed-object.md) fixed the case with one fault. A whole fix records such frees in the catalog, and hands them to the removed node before it is admitted again. There was no time for that.

**Test.** `test_that_free_outlasts_the_node_that_was_asked`, which is expected to fail.
