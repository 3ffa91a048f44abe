# Thousands of stuck scatters to one node hold up a push to it

Status: open.

**How it showed.** An independent review saw it by reading, and a second reproduced it. One node has 3,700 scatters of four objects each under way to a full node. A push to that node, of an object that is there already and needs no room, does not finish. With 300 scatters it does.

**Cause.** A link has 8,192 offers, and a queue keeps its offers while it waits for room. [The last quarter is kept for queues that have none](pushes-many-queues-took-every-offer.md), so it takes over 2,000 stuck queues to use them all: here 3,584 did. A further queue offers nothing until one of them gets room, is cancelled, or fails after `--full-timeout`.

**Fix.** None has been tried. The limit bounds the destination's memory, so stuck queues would have to withdraw their offers and take turns.

**Test.** `test_thousands_of_scatters_that_wait_for_room_hold_up_no_push` is expected to fail. It takes 3,700 threads, so it runs only with `--runxfail`.

**Cost.** None.
