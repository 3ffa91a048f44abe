# A put of many objects that was stopped for a while could deadlock with another

Status: fixed.

**How it showed.** By reading the fix for [a stopped put](store-stopped-put-failed-others.md), and then in a unit test. Two puts each need three quarters of the store. The first stops half-way for over a quarter of `--full-timeout`, and the second takes the rest of the room. Neither can finish, and they raise `StoreFull` (9a). Nothing is lost.

**Cause.** [The banker's rule](store-batched-puts-deadlocked.md) no longer counts a put that has been idle for that long.

**Fix.** Once both wait, the younger is [preempted](store-puts-to-others-deadlock.md). Counting the stopped put for ever was built first, and made puts fail that fitted beside it.

**Test.** `BatchedPuts.BothFinishThoughTheFirstWasStoppedForAWhile`.

**Cost.** Both wait for up to 3/8 of `--full-timeout` first.
