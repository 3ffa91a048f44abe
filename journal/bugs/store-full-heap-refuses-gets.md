# A get is refused if other calls fill the heap for over half a timeout

Status: open.

**How it showed.** On a node with `--heap 32MiB`, eight workers each gathered 50,000 objects. One alone fits, but seven raised `StoreFull`, against promise 9a. Nothing is lost.

**Cause.** To wait, the node would have to keep the call's refs, and that is the heap which it lacks. In 2 of 4 runs two gathers were also let in together, and each held the heap that the other needed for its objects, until `--full-timeout`.

**Fixed in part.** `Rejected` now says whether the call would fit without the other calls, and the worker then asks again, with growing pauses. A gather is let in only if it leaves heap for the objects of earlier ones that still lack their room.
We had guessed that the small `Verify` before a get would always be taken. It was refused for four of the eight workers, so it is sent again too.

**Why it is open.** While the worker waits, the node watches only the call's homes and owners, and not its objects. So the worker gives up after `T/2`, or after `T/20` if its `Verify` is refused too. To wait longer could make `ObjectLost` late (3a).

**Test.** `test_gathers_that_each_fit_the_heap_all_finish` now passes. `test_gathers_wait_for_the_heap_of_one_that_waits_long_for_room` is expected to fail.

**Cost.** Each new try sends the refs again. A caller that polls a `PendingGet` is woken at once during the pauses.
