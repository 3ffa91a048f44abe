# A drain waited at full nodes, though another had been emptied

Status: fixed.

**How it showed.** An independent tester of [an earlier fix](owners-insisted-on-a-full-node-first.md) found it. All of 16 nodes had declined a copy, and then one was emptied. A drain of one object raised `Timeout` five times in a row. Nothing was lost.

**Cause.** The owner remembered for good that the node had no room, and asks only eight that have lately refused before it insists. It then waited at one full node after another.

**Fix.** A refusal counts for an object only if it came since the owner began to insist on that object, or last waited for it in vain. Other nodes are asked again, up to 64 before each wait, and those that refused longest ago first.

**Test.** `Refusals.ANodeThatHadNoRoomForAnEarlierObjectIsAskedBeforeAnyIsWaitedFor` and `Refusals.ANodeThatIsEmptiedDuringOneWaitIsAskedBeforeTheNext`. The tester's program passes.

**Cost.** In a full cluster, up to 64 more round trips before each wait for room.

**Review.** At first every object asked again. A tester's put of 5,000 objects into 200 full nodes then took 39 s of its owner's CPU. After a wait, only 32 objects of each placement now ask, and the others wait next where those found room: `Refusals.OnlyAFewOfManyObjectsLookForRoomAfterAWaitAndTheRestFollow`.
