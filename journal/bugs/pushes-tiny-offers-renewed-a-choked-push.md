# Tiny objects that got through kept a large push trying for ever

Status: fixed.

**How it showed.** By reading, and an independent review reproduced it in a unit test. Each connection to a node carries a tiny placement, and breaks before a larger push's block has passed. The push neither arrived nor failed.

**Cause.** A sender gives up after 100 fruitless connections. All queues to one destination shared that count, and any queue's settled offer reset it.

**Fix.** Each queue has its own count. A connection that kept up with all that was sent on it still resets them all.

**Test.** `BadLinks.TinyPlacementsThatGetThroughDoNotRenewAPushThatCannot`.

**Cost.** On such a link, a queue that only waits for room fails along with the one that cannot pass, as it does when nothing gets through.
