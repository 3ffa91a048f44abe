# From Python 3.12 on, a scope freed an eager task's object, or none of its own

Status: fixed.
Reproducer: `client_scopes_go_wrong_on_newer_pythons`

**How it showed.** An async generator started an eager task inside its scope, and what that task put was freed with the scope (7b). On 3.12, a scope that a `@contextmanager` reached by `yield from` freed nothing. On 3.14, so did one that a generator expression entered.

**Cause.** The binding read opcodes, and guessed from the flags of frames where a task begins. Only Python 3.11 was tested.

**Fix.** [Scopes use only what Python documents](../scopes.md), and free nothing when in doubt.

**Test.** `test_a_generators_scope_spares_an_eager_task_that_runs_on_top_of_it`, and the rest of `tests/cluster/python/test_scopes_in_generators.py`.

**Cost.** Two rare kinds of generator must call `scope.add`.
