# Scopes use only what Python documents, and free nothing when in doubt

2027-01-08. Stands.

## The problem
A scope frees what its thread or task puts (7b). A generator shares its consumer's thread and task, so a scope that a generator leaves open at a `yield` must not take
the consumer's objects. A generator under `@contextmanager` must take them. Version 1.1 told these apart by reading the opcode at each frame's last instruction,
the flags and names of code objects, a local variable of `asyncio`, and a field of the thread's state. [That went wrong on each newer Python](bugs/client-scopes-on-newer-pythons.md),
once by freeing another task's object.

## The options
Only the last was built. The others fail on a program of a few lines.

| Option | What goes wrong |
|---|---|
| A context variable alone, as in 1.0 | A generator's scope frees its consumer's objects. [That was a bug already](bugs/client-scopes-of-others.md) |
| A scope is explicit if the frame that enters it is a generator's | A generator that enters it through an `ExitStack` or a helper class still frees its consumer's objects. Every `@contextmanager` around a scope leaks |
| A scope is explicit if any generator is on the stack | A plain function leaks all its objects once a generator calls it |
| Every scope is explicit | It breaks every documented use |
| Ask which generators are running, by documented calls | The stack is still walked for each put, while any scope is open |

## The decision
The last option. A scope notes its task or thread, and the generator that can suspend its block. It covers a call if that generator is running.

- `PyFrame_GetGenerator` gives the generators on the stack, and `Task.get_coro` says where the task begins. An eager task runs on top of its creator's frames, so nothing else shows that.
- A generator that `contextlib` has entered does not suspend the block. Nor does one that such a generator waits for, which `gi_yieldfrom` shows at the time of the put.
  Version 1.1 already checked that, to correct its guess from the opcode. So the guess was never needed.
- A context variable lists the open scopes. That tells greenlets apart, and the tasks that began inside a thread's scope from older ones.
  An older `asyncio.Runner` is found by the documented argument of its `run`.
- A task whose awaitable is no coroutine, such as `anext(generator)`, has no known beginning. If a generator on its stack has another task's scope, no scope takes the object.
- `Scope.add` is the explicit way, as in C++. It also serves threads and tasks that a scope does not cover.

**The cost.** Such a generator must call `add`. So must one that enters a scope on its consumer's `ExitStack` and then ends.

The speed did not change: a scope's entry and exit take 2 µs of CPU on both sides, and a put inside one 14 to 23 µs, which is within the noise of a busy machine.
With 5,000 generators' scopes open in one thread, a put outside them all takes 0.5 to 1.2 ms on both sides, since each is asked.

An independent review then tried 13 programs on Python 3.11, 3.12 and 3.14, with eager tasks in a `TaskGroup`, threads that had ended, generators in pools, decorators and a loop's callbacks. It found nothing.

## Wrong guesses
- That a generator which has gone has handed its scope on. An abandoned async generator loses its weak references at once, but is closed later, by a task. Until then its scope would
  take the consumer's objects. Only a generator expression, which cannot have a `with` block, is now taken to enter a scope for its consumer.
- That documented calls behave alike in every version. For a plain frame, `PyFrame_GetGenerator` gives null up to 3.13 and `None` in 3.14, where every scope then raised.
  The first run of `make pythons` showed it. Only running each version protects a scope.
- That the rule for an older `Runner` could go, since no document names it. It is what its thread puts inside the scope, so 7b covers it.
