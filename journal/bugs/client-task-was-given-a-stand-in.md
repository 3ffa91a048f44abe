# A task was given a stand-in that did not behave as its iterator

Status: fixed.

**Who found it.** An independent tester (a model), in [the fix for unread handles](client-task-took-a-handle-for-its-value.md).

**How it showed.** In a task, `isinstance(reads, Generator)` was false for a generator, and a copy of an `itertools.count` shared its position. The task gave another answer than its function.

**Cause.** Every lazy iterator was wrapped to have its items checked, and the wrapper passed on only plain attributes.

**Fix.** An iterator that runs no code, such as a `count` or a `zip` of lists, has been searched whole, and is given as it is. The others get a proxy that has their class for `isinstance`, and that copies, pickles, compares and prints as they do.

**Test.** `test_an_iterator_that_can_make_no_ref_is_given_as_it_is` and `test_an_iterator_whose_items_are_checked_behaves_as_itself`.

**Cost.** `type()` and `is` still tell a proxy from its iterator, unless the parameter is `unread`. A lazy argument is walked once more.

**Not built.** With no proxy, a task would again take the refs from `pool.map` for values, which is worse. A wrapper that is a real generator has the right type, but a state of its own, so `send` to a started generator would fail.
