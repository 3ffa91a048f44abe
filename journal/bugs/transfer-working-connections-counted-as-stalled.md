# A link whose connections worked between stalls was given up

Status: fixed.

**How it showed.** An independent review of [the fix for stalled connections](transfer-stalled-connection.md) let each connection work for 8 ticks and then stall for 8. A read that was only waiting for room failed after five timeouts.

**Cause.** A connection counted as fruitless unless it had carried a block. A read that waits for room asks for none.

**Fix.** A connection that goes on bringing bytes for over 2 ticks has worked too. Whatever stalled the last connection is sent again at once, so a path that drops large packets is still given up. That held only for gets: see [the fix for sends](transfer-lost-blocks-hang-sends.md).

**Test.** `BriefTroubles.ConnectionsThatWorkBeforeTheyStallDoNotFailAReadThatWaitsForRoom`.

**Cost.** If each connection works for a while and yet never carries a block, a get ends only by its own count of 100 breaks.
