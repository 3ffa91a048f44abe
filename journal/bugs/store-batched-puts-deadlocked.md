# Puts of many objects that each fit the store waited for each other

Status: fixed.

**How it showed.** An independent tester of the clients found it. Three workers each called `put_many` with 40 objects of 1 MiB on a store of 64 MiB, and freed them as soon as the call returned. All stood still for `--full-timeout`, and raised `StoreFull`.

**Cause.** A put takes its room a batch at a time, and its worker can free nothing until it has had all of it. So each call held a part, and waited for the others'.

**Fix.** The banker's algorithm. A put of several batches first tells its node their total. While another put has had only some of its room, it gets a batch only if all its rest would fit, in memory or in the spill file. So the put that was served last can always finish.

**Test.** `test_puts_of_many_objects_that_each_fit_the_store_all_finish`, and the three unit tests `BatchedPuts.*`.

**Cost.** `Scatter` has one more field, and a put of several batches sends it and a `Cancel`, with no round trip. A put that does not fit saves fewer objects before it raises, if another is unfinished meanwhile.

**Wrong guesses.** That a put should claim all its room at once, as a gather does. One that is larger than the store can succeed by spilling, and one that fails should still save what fits.

**Review.** An independent tester found that [a stopped put failed others](store-stopped-put-failed-others.md), and three gaps: [a small spill file](store-batched-puts-counted-on-a-whole-spill-file.md), [staged objects](store-scatters-deadlocked-on-their-own-node.md) and [small calls](store-batched-put-was-starved-behind-another.md).
