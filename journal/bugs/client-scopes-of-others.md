# A scope freed the objects of other tasks and of a generator's consumer, and overlapping scopes ended in a segfault

Status: fixed.
Reproducer: `client_scope_frees_another_tasks_objects`, `client_overlapping_scopes_pile_up_and_segfault`

**How it showed.** A task that was started inside another task's scope lost its objects when that scope ended. So did the consumer of a generator that yielded inside a scope. `outer.keep()` had no effect on an object of an inner scope. After some 100,000 scopes that overlapped, the process died of SIGSEGV.

**Cause.** The scopes formed a chain in a context variable. A new task inherits its creator's context, and a generator shares its consumer's. Closed scopes stayed in the chain, whose destructors recursed along it.

**Fix.** A table lists the open scopes of each task, thread and generator. A put goes to a scope of a generator on its stack, or else of its task or thread. A generator that `contextlib` is using to enter a `with` block does not count as one. A thread's scope still covers the tasks of an event loop that runs inside it. Only open scopes are linked, and `keep` passes inward.

**Test.** `tests/cluster/python/test_scopes.py`.

**Cost.** While any scope is open, each put walks its Python stack. A scope no longer covers the calls of a coroutine or function that its task hands to another task or thread, with `asyncio.gather`, `to_thread`, or `wait_for` up to Python 3.11. Promise 7b never included those. Their objects stay until they are freed or their owner ends.

**Review.** An independent review found [two leaks that this fix had brought](client-scope-missed-its-own-calls.md), which are fixed. It weighed covering any task that ends before the scope does, and rejected that: a loader that fills a shared cache looks the same, and would lose its objects.
