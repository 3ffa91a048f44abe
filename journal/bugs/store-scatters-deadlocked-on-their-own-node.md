# Scatters that kept most objects on their own node waited for each other

Status: fixed.

**How it showed.** An independent tester of [the earlier fix](store-batched-puts-deadlocked.md) found it. Three workers on a node of 64 MiB each scattered 40 objects of 1 MiB to that node and one to another, and freed them at once. All raised `StoreFull`.

**Cause.** A call told its node how much room it needed only if all its objects stayed there.

**Fix.** It gives the room of those that stay, plus that of one staged batch. Staged bytes are not counted off, so the call counts as unfinished until it has ended.

**Test.** `test_scatters_that_keep_most_objects_on_their_own_node_all_finish`, and `BatchedPuts.WhatIsStagedIsNoPartOfTheRest`. The tester's program passes.

**Cost.** `Allocate` has one more field. Calls that [overfill another node together](store-scatters-to-one-node-deadlock.md) still wait for each other.

**Review.** Another tester found that a large `put_many` then waited until a slow scatter had ended, or failed, if the scatter kept one byte on its node. A put that stays on its node now ignores scatters, as before: `BatchedPuts.OneThatStaysHereDoesNotWaitForAScatterToEnd`. So those two [can deadlock until one is preempted](store-puts-to-others-deadlock.md), and a scatter that keeps most of a store's room can wait for a slow one.
