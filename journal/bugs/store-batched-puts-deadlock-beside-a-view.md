# Puts of many objects can still deadlock if a view splits the store

Status: open.

**How it showed.** An independent tester of [the banker's rule](store-batched-puts-deadlocked.md) held a view of 1 MiB in the middle of a store of 64 MiB. Four workers each put up to 40 MiB at a time, and within seven calls all raised `StoreFull` (9a). Version 1.0 had no such rule at all.

**Cause.** The rule counts free bytes. A pin cuts them in two, and the end of each stretch may take no object, so the put that was judged able to finish cannot.

**Fix.** None yet. While anything is pinned, a put could be made to want one largest object more for each stretch. That was not tried.

**Test.** `test_puts_of_many_objects_all_finish_beside_a_view_in_the_middle` is expected to fail.

**Cost.** None.
