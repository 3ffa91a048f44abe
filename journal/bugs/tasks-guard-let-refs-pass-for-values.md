# A task could still compute with a ref in place of its value

Status: fixed.

**Who found it.** Independent testers (models).

**How it showed.** Each gave a wrong result with no error, for a ref in a global or a nested generator:
- A named tuple, a dataclass or a `Path` under `unread` turned the guard off.
- `sample.id` was the ref's own id.
- `np.array_equal` caught the guard's `TypeError`, and answered `False`.
- A new greenlet, or a new context, was not guarded.

**Cause.** The guard took whatever it could not search, even an instance's class, for something that may bring more refs. It was asked only about attributes that a ref lacks. It kept no note of having raised. And it was found only through a context variable.

**Fix.** Only an iterator, a queue, a pipe or a future makes the guard lenient, and a callback's closure is searched. Every public attribute asks the guard. A task raises its first misuse before it saves. Code on the task's thread is guarded, if its greenlet descends from the task's.
A ref that a task made through `AsyncStore.run` was refused falsely, since Plasmid's own threads were not counted as the task's. They now are.

**Test.** `test_a_hidden_ref_raises_however_it_is_used`, `test_only_what_can_bring_refs_under_unread_excuses_an_unknown_one` and `test_a_split_task_that_has_caught_a_misuse_leaves_no_part`.

**Cost.** A task now fails if it logs an unknown ref, or reads its `id`, or gets one from a callback that returns a global.
