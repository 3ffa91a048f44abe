# Puts of many objects could still deadlock if a view split the store

Status: fixed.

**How it showed.** An independent tester of [the banker's rule](store-batched-puts-deadlocked.md) held a view of 1 MiB in the middle of a store of 64 MiB. Four workers each put up to 40 MiB at a time, and within seven calls all raised `StoreFull` (9a). Version 1.0 had no such rule at all.

**Cause.** The rule counts free bytes. A pin cuts them in two, and the end of each stretch may take no object, so the put that was judged able to finish cannot.

**Fix.** The rule stays as it is, and the youngest of the puts is [preempted](store-puts-to-others-deadlock.md) when it has misjudged.

**Test.** `test_puts_of_many_objects_all_finish_beside_a_view_in_the_middle`.

**Cost.** The puts wait for up to 3/8 of `--full-timeout` each time.
