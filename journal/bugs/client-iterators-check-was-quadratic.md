# A task took quadratic time over an iterator

Status: fixed.

**Who found it.** An independent tester (a model).

**How it showed.** A task that was given `itertools.groupby(reads)` got through 355 of 50,000 groups in 5 s.

**Cause.** Each item was searched for refs, with all that it could reach. A group reaches its whole source.

**Fix.** What two long searches both meet is not searched again. Only one earlier search is remembered, so items are not kept alive.

**Test.** `test_what_the_items_of_an_iterator_share_is_not_searched_for_each`, `test_the_items_of_an_iterator_are_not_kept`.

**Cost.** A ref that is added to a large shared object in mid-iteration is not refused.

**Not built.** A fixed budget for each item would miss a ref deep in any large one.
