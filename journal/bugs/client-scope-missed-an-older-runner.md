# A thread's scope missed what an older `asyncio.Runner` put

Status: fixed.

**How it showed.** An independent review found that `with store.scope(): runner.run(step())` left the objects of `step` if the runner had been made before the scope. With `asyncio.run` they were freed (7b).

**Cause.** A task finds its thread's scope through a context variable. A runner gives each coroutine the context that it copied when it began.

**Fix.** The task that a runner on the stack is waiting for also finds the scopes that were entered on that stack, outside the runner.

**Test.** `test_a_threads_scope_covers_what_an_older_runner_is_given_but_not_its_older_tasks`.

**Cost.** While any scope is open, a task's put that is in none walks its whole stack.

**What was left alone.** The other tasks of such a runner, as with [a task's scope](client-scopes-of-others.md). Their contexts do not tell one that began inside the scope from an older one, whose objects must stay.
