# An adoption raised StoreFull at once where a put would have waited

Status: fixed.

**How it showed.** An independent check of the promises met it on a node under `ulimit -d`, whose heap another worker filled for a second. A put waited and succeeded. An `adopt` raised `StoreFull` after 1 ms, and claimed to have waited for `--full-timeout`.
Reading the code then found two more cases, which real nodes confirmed. With a full disk, an adoption failed while views briefly held the room for reading spilled objects back.
And after one failed write, adoptions that needed the disk failed until some put had tried it again.

**Cause.** The node answered every `Adopt` at once. For the same reason it would have refused one between two batches of evictions. That case was not shown.

**Fix.** An adoption that lacks heap waits in the workers' line, as a put does, and its error names the heap.
One that would take [the room to read back](store-adopt-takes-the-room-to-read-back.md) is still refused, because its own pin is in that room.
The worker then releases its view, and [waits for the room that a put of that size needs](store-adoption-waited-blindly.md).

**Test.** `HeapForAdoptions.TheyWaitForIt`, `test_an_adoption_waits_while_views_hold_the_room_to_read_back` and `test_an_adoption_tries_a_disk_again_that_has_failed_before`.

**Cost.** An adoption that cannot succeed raises after `--full-timeout`, not at once. One that has waited for room may fetch its object again.

**Wrong guesses.** That the node could wait for that room too. The pin would make gets of spilled objects wait, and fail with it.
