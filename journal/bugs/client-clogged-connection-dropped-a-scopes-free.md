# A scope that was left while its node was paused freed nothing

Status: fixed.

**How it showed.** An independent tester of the clients left a scope of 300,000 objects after two gathers had failed on a paused node. After the thaw all the objects were still there (7b).

**Cause.** A connection with 16 MiB unsent refuses new calls, so that it does not grow without limit. It refused the scope's free too, and a scope ignores that error.

**Fix.** A free is queued all the same, unless unfinished frees already take 16 MiB, which is 2 million objects. A scope that is left beyond that still leaks until its connection closes.

**Test.** `test_a_scope_frees_its_objects_though_its_connection_is_clogged`.

**Cost.** While its node is paused, a worker can keep 16 MiB more.

**Review.** The first fix had no limit, and a second tester made a worker grow by 19 MiB a second by retrying a free. `test_a_clogged_connection_refuses_frees_in_the_end` shows the limit.
