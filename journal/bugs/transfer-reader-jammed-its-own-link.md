# After a stall, a reader jammed its own link and called living objects lost

Status: fixed.

**Who found it.** An independent tester (a model). It is very likely what struck [a machine among 600](../runs/crawling-machine.md).

**How it showed.** A reader gathered 20 MB from 59 nodes over 4 Mbit/s with a deep queue. If the link first stood still for 2 s, a quarter of the objects raised `ObjectLost`, though all holders were up.

**Cause.** An overdue grant left its window, so that a stalled peer would delay no other. In a stall all grants are overdue, and the window was granted anew every 100 ms. Searches named each object to every member.
And the window took the stall's latencies for distance. The queue then held pongs for over 4 s, and TCP gave up on the connections.

**Fix.** Overdue grants make way for only a second window until [the node's own link](../own-link.md) is shown to work. The same holds for a sender. Stalled holders and questions to all members wait for the same evidence.

**Test.** `simulate --experiment stalled-link`, and `StalledLink.AStalledReaderGrantsOnlyASecondWindow`.

**Cost.** A round trip before a turn from a stalled holder, if nothing else is being read.
