# A put of many objects that was stopped for a while can deadlock with another

Status: open.

**How it showed.** By reading the fix for [a stopped put](store-stopped-put-failed-others.md), and then in a unit test. Two puts each need three quarters of the store. The first stops half-way for over a quarter of `--full-timeout`, and the second takes the rest of the room. Neither can finish, and they raise `StoreFull` (9a). Nothing is lost.

**Cause.** [The banker's rule](store-batched-puts-deadlocked.md) no longer counts a put that has been idle for that long.

**Fix.** None yet. Counting it for ever was built first, and made puts fail that fitted beside it. A rule that is exact about small calls and the spill file would not need to forget it.

**Test.** `test_one_of_two_batched_puts_finishes_though_the_first_was_stopped_for_a_while` is expected to fail.

**Cost.** None.
