# A task on threads got handles from an iterator inside an argument

Status: fixed.

**Who found it.** An independent tester (a model), in [the fix for unread handles](client-task-took-a-handle-for-its-value.md).

**How it showed.** A task on a pool of threads was given `[map(driver.put, checks)]`. It got handles in place of values, with no error. So did an iterator of the caller's own class, and one that another yielded.
A second tester (a model) showed the same for a bare `imap`, `iter(queue.get, None)`, a `tqdm`, and a task that is made of a `partial` with refs.

**Cause.** The handles do not exist until the task runs the iterator. Only a built-in iterator that was itself an argument had its items checked.

**Fix.** Every other iterator is refused if it could come by a ref. The search follows its data, its functions' closures, and the globals that the caller's code names. It looks for a ref, a handle, a driver, a store, a task, a queue or a future. Refs in a task's own `partial` are refused.

**Test.** `test_a_handle_from_an_iterator_inside_a_list_is_refused`, `test_an_iterator_inside_a_list_that_can_make_no_ref_is_given_as_it_is`, `test_a_ref_from_a_bare_imap_a_queue_a_progress_bar_or_a_partial_is_refused`.

**Cost.** Such an iterator is refused even if it gives only values, until its parameter is named in `unread`. The search does not enter the globals of other installed packages.

**Not built.** To wrap an iterator inside a list means copying the list, so a task's changes to it would be lost. To refuse them all would refuse every parser that keeps a generator.
