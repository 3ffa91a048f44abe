# Thousands of stuck scatters to one node held up a push to it

Status: fixed.

**How it showed.** An independent review saw it by reading, and a second reproduced it. One node has 3,700 scatters of four objects each under way to a full node. A push to that node, of an object that is there already and needs no room, does not finish. With 300 scatters it does.

**Cause.** A link has 8,192 offers, and a queue kept its offers while it waited for room. [The last quarter is kept for queues that have none](pushes-many-queues-took-every-offer.md), so it took over 2,000 stuck queues to use them all: here 3,584 did. A further queue offered nothing until one of them got room, was cancelled, or failed after `--full-timeout`. That held up repairs and the questions of drains too.

**Fix.** Offers beyond the first 6,144 are only lent. If one waits for room while another queue has no offer, the sender withdraws it, and its queue goes to the back of the line. The others keep their places at the destination, so they still fail after `--full-timeout`, and those that took turns then succeed them.

**Test.** `StuckQueues.*`, on the simulated clock. `test_thousands_of_scatters_that_wait_for_room_hold_up_no_push` takes 3,700 threads, so it runs only if `PLASMID_MANY_THREADS` is set.

**Cost.** A new queue waits about two ticks for each 2,048 stuck queues ahead of it. While a sender has over 6,144 offers open, the destination sends `Waiting` for scatters too. A scatter that takes turns starts its `--full-timeout` only once it has a lasting offer.

**Review.** By reading, an independent review followed a turn through a reset, a cancel, and a `Stored` that crosses the `Withdraw`. It found no lost offer and no change of order. A crossing makes a second offer of a copy that is there, which is harmless.
