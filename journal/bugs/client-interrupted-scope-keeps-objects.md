# A large scope kept objects if its exit was interrupted
Status: fixed.
Reproducer: none; an independent review found it.

**How it showed.** A scope had 100,000 objects, and another node that held some of them was silent. Ctrl-C came while the scope was freeing them. About 34,000 stayed in the store and could still be read, which breaks 7b. Version 1.0 freed them all.

**Cause.** Since [a large free goes in windows](store-large-free-gets-its-node-killed.md), batches after the first 65,536 objects were sent only while the caller waited. A scope has forgotten its refs by then.
`free_unseen`, which waits half a second, and any free that timed out left objects in the same way.

**Fix.** The session sends the batches as the node's replies come (`Frees`), whether or not the caller still waits.

**Test.** `test_a_large_scope_frees_everything_though_its_exit_is_interrupted` and `test_a_free_that_has_timed_out_still_frees_every_window`.

**Cost.** A free can no longer be given up. It ends early only with its connection.

**Review.** An independent review interrupted large puts by a timeout, by Ctrl-C and by cancelling a task. Only [a `close()` straight afterwards](client-close-cuts-off-a-failed-puts-free.md) left objects, which is fixed.
