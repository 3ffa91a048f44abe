# `refs` listed objects that their call then took back

Status: fixed.

**Who found it.** Two independent testers (models), at 831657b4.

**How it showed.** A driver listed a job during a scatter, which met a paused home and began again. Every listed ref then raised `ObjectFreed`. With no fault at all, a rerun of a keyed `put_many` was listed twice for a moment.

**Cause.** An object was listed once its own batch had its copies. But a scatter that begins again frees all that it has saved, and a keyed put frees what loses its key.

**Fix.** The worker says so when it asks for the numbers, and its node leaves them out of lists until the scatter's end, or the catalog's answer about their keys. What is taken back stays out until its free is recorded.
A key can be seen before its writer's node has that answer, so a page waits for the requests that were under way when it was asked for. If a worker dies before it has asked for its keys, its node now frees those objects.

A scatter that kept what it had saved would have been simpler. But one that lacks a booking must give its room back, or two of them deadlock.

**Test.** `test_a_list_has_what_keys_name_and_no_loser`, `test_a_scatter_of_one_copy_confirms_and_lists_nothing_that_a_home_has_lost` and `test_two_puts_of_keys_leave_one_result_whichever_step_fails`.

**Cost.** A scatter, or a put of several batches, makes one more round trip to its own node. A list may wait for one commit for each page. `AskShare` has grown, and `EndScatter` is new.
The counts of `jobs` still have such objects. So do lists while their node is cut off from the catalog, and those of a repeated `put_files`.
