# A cancelled asyncio put left detached objects if its program then ended

Status: fixed.
Reproducer: `client_cancelled_async_put_leaves_objects`

**How it showed.** The objects stayed until the node stopped, and nobody had their refs.

**Cause.** The free was handed to a thread pool later, when the pool was shut down or the connection closed.

**Fix.** The thread that made the objects frees them, and the process waits for that thread at exit. `close()` cancels the detached writes whose results no task has taken, and waits until they are undone.

**Test.** `test_a_detached_put_that_its_program_gives_up_leaves_nothing`.

**Cost.** With such a write under way, `close()` blocks until it is undone: up to a timeout if the node is silent.

**Review.** An independent review closed a store with many such writes under way, and found that [it undid them one after another](client-close-undid-writes-in-turn.md). That is fixed.
