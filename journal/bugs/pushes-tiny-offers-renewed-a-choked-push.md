# Tiny objects that got through kept a large push trying for ever

Status: fixed.

**How it showed.** By reading, and an independent review reproduced it in a unit test. Each connection to a node carries a tiny placement, and breaks before a larger push's block has passed. The push neither arrived nor failed.

**Cause.** A sender gives up after 100 fruitless connections. All queues to one destination shared that count, and any queue's settled offer reset it.

**Fix.** Each queue also has a count of its own, of the connections that ended while they owed one of its objects. A connection that kept up with all that was sent on it still resets them all.

**Test.** `BadLinks.TinyPlacementsThatGetThroughDoNotRenewAPushThatCannot`.

**Cost.** None. As before, all queues fail together if no offer at all is settled in 100 such connections, [but for pushes that only wait](pushes-waiting-push-failed-with-a-choked-placement.md).

**Review.** The first fix counted every fruitless connection against every queue. A second independent review showed that a push that only waited for room then failed with `NodeUnreachable`, while other objects were being stored: `BadLinks.BreaksBetweenPlacementsDoNotCountAgainstAPushThatWaitsForRoom`.
