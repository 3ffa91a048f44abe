# A push that gave up its room got a new timeout

Status: fixed.

**How it showed.** In [the promise check](../runs/promise-check-1.1.md), profile `cramped`, seed 2821. A push's only holder froze, and a put then took the push's room. `ObjectLost` came after `1.66 T`.

**Cause.** To give way, an offer ended its fetch and its wait on the owner. It began to monitor its object only at the next tick, just after the failure detector had forgotten the parties that nothing watched. So their silence was counted from the start again.

**Fix.** An offer that gives way monitors its object at once. The fetch keeps its search and its watches, and gives back only its room.

**Test.** `WaitingPush.GetsNoNewTimeByGivingUpItsRoom`.

**Cost.** None.

**Review.** A second independent review paused the only holder for half a timeout, and took the push's room at seven moments during and after that. The push never failed, and went on once it had room again: `YieldingPush.OutlastsItsHoldersPauseAndGoesOnOnceItHasRoomAgain`.
