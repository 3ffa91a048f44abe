# A dataset's put that `close()` failed went on, and stayed for good

Status: fixed.

**How it showed.** The simulator's first seeds with datasets found it, in about one seed of 80, and real nodes confirmed it. A worker held a view, and closed its connection during a put.
The put raised `NodeUnreachable`, and its dataset then got all its primaries.

**Cause.** Views keep a closed connection open, and the node ends a worker's puts only when the connection goes. The caller's `WithdrawPut` came after the session had ended, and was not sent.

**Fix.** `close()` withdraws the puts that it is about to fail. The node cannot do that by itself on `Close`, since the caller may have just been given the name.

**Test.** `test_a_put_that_close_fails_leaves_nothing`.

**Cost.** None.
