# A get hung for ever while pongs passed on the probe link

Status: fixed.
Reproducer: `transfer_stalled_connection_hangs_for_ever`, `transfer_mtu_black_hole_hangs_a_get`

**How it showed.** When a proxy stopped passing on one connection, every get and push between two nodes hung. On a path that drops large packets, a get had neither bytes nor an error after 75 timeouts.

**Cause.** Pongs on the probe link kept the peer from being suspect, and nothing watched the usual link. The count of broken connections was cleared by any piece of any object, however tiny.

**Fix.** `LinkHealth` watches the usual link. One that brings no byte for 16 ticks while the probe link overtakes it is reset. If its connections do nothing but stall for five timeouts, the calls that have waited that long fail. A ping that has been overdue for over half a timeout always goes on the probe link too. A connection clears a transfer's count of breaks only if it carried at least a block of that transfer's size.

**Test.** `BadLinks.AConnectionThatStallsIsReplacedAndFailsNoCall`, `BadLinks.AGetEndsIfEveryConnectionStalls`, `BadLinks.TinyObjectsThatGetThroughDoNotRenewAGetThatCannot`, `test_a_connection_that_stalls_in_a_proxy_is_replaced`.

**Cost.** A silent peer is dialed once more. A link that cannot carry one frame of 128 KiB in 32 ticks counts as broken.

**Review.** An independent review found that [connections which worked between stalls](transfer-working-connections-counted-as-stalled.md) were counted too. That is fixed.
