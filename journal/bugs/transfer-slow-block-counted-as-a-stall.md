# A push failed on a slow or lossy link whose blocks were still moving

Status: fixed.

**How it showed.** A tester attacked [the fix for paths that drop large packets](transfer-lost-blocks-hang-sends.md). At 1 Mbit/s and `T` = 1 s, a push of one block raised `NodeUnreachable` at the sixth of eight resets.
With 42% of large packets lost and no resets, 17 of 30 pushes failed. All had succeeded before that fix.

**Cause.** The sender took a piece for stalled if pongs overtook it. On a slow link they overtake a piece that is moving, too, since it waits in the socket's buffer.

**Fix.** When a connection ends, TCP is asked whether the peer's kernel has acknowledged two full packets' worth. If so, the connection has not stalled, and the stalls before it are forgotten. Its break still counts as one of the 100.

**Test.** `LostBlocks.DoNotEndAPushWhileSomeConnectionsPassPartsOfOne`. The tester's push succeeds after `9.5 T`, as it used to. So did 14 of 14 at 42 to 45% loss, and 20 of 20 at 1 Mbit/s with random resets.
A path that drops all large packets is still given up after `5.1 T`.

**Cost.** If each new connection passes 3 kB of small messages before its first large packet, or a proxy acknowledges what the path then drops, a push again waits for 100 breaks.
Only the sender was mended: [a get can still fail on such a link](transfer-lossy-get-counts-as-a-stall.md).

**Wrong guess.** That pongs on the probe link tell a stalled link from a slow one. They share the network's queues with the payload, but not the socket's buffer.
