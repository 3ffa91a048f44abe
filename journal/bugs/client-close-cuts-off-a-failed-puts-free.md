# A detached put that had failed left its objects if the connection was closed at once
Status: fixed.
Reproducer: none; an independent review of [the windows of frees](store-many-frees-take-heap-unasked.md) found it.

**How it showed.** A `put_many` of 600,000 detached objects with `copies=2` timed out inside `with connect(...)`. 325,000 stayed in the store, and nobody had their refs. After Ctrl-C, 490,000 stayed. That breaks 6a.

**Cause.** The put starts their free and does not wait for it. `close()` dropped the batches that were not yet sent, and the node cancelled the others.

**Fix.** `close()` first waits for the frees of its node's detached objects that have begun. It gives up if the node is silent.

**Test.** `test_close_lets_a_failed_detached_put_free_its_objects`.

**Cost.** `close()` can take as long as such a free, or `0.8 T` if one is open and the node is silent. [An exit without `close()`](client-exit-cuts-off-a-failed-puts-free.md) is another case.

**Review.** An independent review closed from two threads with a free open, while the node or a holder was frozen or the node was killed, and forked and exited meanwhile. Nothing hung. Ctrl-C takes effect only when `close()` returns, which took `0.8 T` with a frozen node.
