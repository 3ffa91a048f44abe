# In full heaps, too few objects are counted as short of copies

Status: fixed.

**Who found it.** An independent tester (a model).

**How it shows.** Five nodes with `--heap 16MiB` are filled with 841 jobs, and two crash in turn. Nothing is lost, but the other three have no heap for all the repairs.
Their `objects_short_of_copies` add up to 2,618 where 5,162 objects lack a copy. The count is above zero, so the alert still fires.

**Cause.** A node counted only what a `Directory` had in its heap, or had had at the end of a turn. That left out a share that had yet to have its first turn, every window of a large share but the current one,
and whatever a resting share had lost to the second crash. With hundreds of shares the first round of turns takes dozens of timeouts.

**Fix.** A node cannot know the state of an object that it has not counted, so it no longer takes that for sound. The catalog gives the heir each share's number of objects, and `Uncounted` has all of them as short of copies
until a steward has seen their copies, and again once any member has gone. In the same run the count is now 8,765 for 7,939 missing copies. An heir with ample heap counts at once, and is unchanged.

The new test then found the opposite fault, with any heap: `objects_lost` stayed up after `end_job`. An heir of a share with no copy left had met nobody who could name its job, and so heard of no end. The catalog now tells it.

An independent tester (a model) then found two more. Once the dead founder's name was back, its shares went to a node that nobody told of them, since the catalog still heard the old heir. Their lost objects were then counted nowhere.
The catalog now names every inherited share whose last steward does not follow it. And an heir that repairs in windows never sent its counts, so `jobs()` kept old ones. It now sends the sums of each whole pass.

**Considered.** Counting a dead steward's shares as short in the catalog's totals too. Every drain would then raise a brief false alarm, so `jobs()` still lags.

**Test.** `test_full_heaps_count_every_object_that_lacks_a_copy`.
