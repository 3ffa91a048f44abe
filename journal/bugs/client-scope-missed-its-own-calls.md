# A scope left behind the puts that its task had passed to gather or wait_for

Status: fixed.

**How it showed.** After [scopes were tied to their task](client-scopes-of-others.md), `await asyncio.wait_for(store.put(x), 5)` and `asyncio.gather(store.put(a), store.put(b))` left their objects when the scope ended. So did a put that a scope's own thread made in a copy of its context. Version 1.0 freed all of these.

**Cause.** A write looked for its scope when its coroutine first ran, and those functions run it in a new task. Only tasks looked for the scope of the thread around them.

**Fix.** The writes of an `AsyncStore`, and `run`, note the scope when they are called. At first a later scope of the awaiting task got the objects, which was [a bug](client-scopes-freed-what-they-did-not-put.md). Any copy of a thread's context finds that thread's scope, on that thread.

**Test.** `test_a_scope_covers_its_tasks_calls_that_gather_or_wait_for_awaits`, `test_a_threads_scope_covers_what_it_runs_in_a_copy_of_its_context`.

**Cost.** Those methods return coroutines, but are no longer coroutine functions to `inspect`. As in 1.0, `create_task(store.put(x))` inside a scope is that scope's put if it ends before the scope does.

**Review.** An independent review ran writes that were called before a scope, awaited after it, kept, detached, or made by another task or a callback. Nothing was freed that should have lived.
