# In full heaps, too few objects are counted as short of copies

Status: open.

**Who found it.** An independent tester (a model).

**How it shows.** Five nodes with `--heap 16MiB` are filled with 841 jobs, and two crash in turn. Nothing is lost, but the other three have no heap for all the repairs.
Their `objects_short_of_copies` add up to 2,618 where 5,162 objects lack a copy. The count is above zero, so the alert still fires.

**Cause.** Not traced. An heir that is short of heap lets its shares take turns, and probably counts none that is waiting.

**Test.** `test_full_heaps_count_every_object_that_lacks_a_copy`, expected to fail. It is not strict, since the count changes with each turn.
