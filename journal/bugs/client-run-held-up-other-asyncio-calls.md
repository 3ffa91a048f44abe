# Eight calls of `AsyncStore.run` held up every push, seal and end of a scope

Status: fixed.

**How it showed.** An independent tester of the clients ran eight functions that spend their time outside the store. A `push` then waited until one of them returned (I1), and would have hung if they had waited for it.

**Cause.** The program's functions shared a pool of threads with the store's own short calls, and a pool grows only for time that is spent in the store.

**Fix.** `run` has a pool of its own.

**Test.** `test_a_programs_own_calls_hold_up_none_of_the_stores`.

**Cost.** Up to eight more threads while calls run.

**Review.** A second tester blocked 30 calls, and found nothing.
