# A task computed with a handle, a ref or a future in place of its value

Status: fixed.

**Who found it.** An independent tester (a model).

**How it showed.** Every sample passed a check, with no error, since a handle is always true. That happened for handles in a `defaultdict`, a named tuple or a generator, and for a Parsl task's handle that was given to a pool.

**Cause.** Only the exact types `list`, `tuple` and `dict` were searched, and all else was passed on. A runtime's future was passed whatever runtime the launch belonged to.

**Fix.** Named tuples and the standard dicts are read. Any other argument is searched through the collector's view of it, which runs none of its code, and a ref or handle there raises `TypeError`. The search stops at functions, and at the objects of the standard library and of the runtimes, such as pools. An argument that is a lazy iterator has its items checked as they come, [by a proxy](client-task-was-given-a-stand-in.md). A future goes only to a launch that is known to be of its runtime.

**Test.** `tests/cluster/runtimes/test_task_arguments.py`, and `test_only_its_own_runtime_is_given_a_future`.

**Cost.** A task that wants the refs in its own objects must name the parameter in `unread`. Arguments are walked three times instead of once. `submit` waits for a launch that is wrapped in a function.
