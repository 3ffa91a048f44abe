# Many stuck queues took every offer of a link

Status: fixed.

**How it showed.** By reading, and then in a unit test: once about 135 scatters or flows of repairs to one node were stuck, no other repair or push to that node was offered. And 600 senders with 32 scatters each could put over a million offers into one receiver.

**Cause.** Each queue began with 64 offers of its own, out of the link's 8,192, and was then allowed at least 16. Also, each settled offer woke every queue that waited for one.

**Fix.** A sender's queues to one node share the first 64 and the least 16, down to 4 for each. The last quarter of a link's offers is kept for queues that have none. A settled offer wakes one queue.

**Test.** `Offering.HundredsOfStuckQueuesMakeFewOffersAndLeaveSomeForAnother`, and `Offering.QueuesBeyondTheOffersOfALinkAllGetTheirTurns` for the waking.

**Cost.** A scatter that runs beside others to the same node may need one more round trip. A link still has 8,192 offers, so it now takes over 2,000 stuck queues to hold up another, until one of them times out.
