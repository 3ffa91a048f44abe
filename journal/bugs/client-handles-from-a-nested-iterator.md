# A task on threads can still get handles from an iterator inside an argument

Status: open.

**Who found it.** An independent tester (a model), in [the fix for unread handles](client-task-took-a-handle-for-its-value.md).

**How it showed.** A task on a pool of threads is given `[map(driver.put, checks)]`. It gets handles in place of values, with no error. Other runtimes refuse that argument, since it does not pickle.

**Cause.** The handles do not exist until the task runs the iterator. Only an iterator that is itself an argument has its items checked.

**Not built.** To wrap one inside a list means copying the list, so a task's changes to it would be lost. To have a handle refuse `bool()` would catch the commonest mistake, but would break `if handle:` in drivers.

**Test.** `test_a_handle_from_an_iterator_inside_a_list_is_refused`, which is expected to fail.
