# A scope that was left while its node was paused freed nothing

Status: fixed.

**How it showed.** An independent tester of the clients left a scope of 300,000 objects after two gathers had failed on a paused node. After the thaw all the objects were still there (7b).

**Cause.** A connection with 16 MiB unsent refuses new calls, so that it does not grow without limit. It refused the scope's free too, and a scope ignores that error.

**Fix.** A free is always queued, as the frees that undo a put already were.

**Test.** `test_a_scope_frees_its_objects_though_its_connection_is_clogged`.

**Cost.** While its node is paused, a worker keeps 8 bytes for each object that it is asked to free, for each such call.
