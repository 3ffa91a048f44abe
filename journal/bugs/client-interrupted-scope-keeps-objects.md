# A large scope keeps objects if its exit is interrupted

Status: open.
Reproducer: none; an independent review found it.

**How it showed.** A scope had 100,000 objects, and another node that held some of them was silent. Ctrl-C came while the scope was freeing them. About 34,000 stayed in the store and could still be read, which breaks 7b. They end with their owner's connection. Version 1.0 freed them all.

**Cause.** Since [a large free goes in windows](store-large-free-gets-its-node-killed.md), batches after the first 65,536 objects are sent only while the caller waits. A scope has forgotten its refs by then. By reading, `free_unseen`, which waits half a second, can leave objects in the same way.

**Fix.** None. A `PendingFree` that is dropped could send the rest for this worker's own objects.

**Test.** `test_a_large_scope_frees_everything_though_its_exit_is_interrupted`, which is expected to fail.

**Cost.** None.
