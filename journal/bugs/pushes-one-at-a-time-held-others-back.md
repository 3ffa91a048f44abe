# A slow destination with one push at a time cost the others a third of the link

Status: fixed.

**How it showed.** An independent review found it in a unit test. One destination has a backlog. A slow one is sent an object of 30 KB each time that the last has arrived. The link carried as little as 62% of what it could.

**Cause.** Since [an excuse ends with its backlog](pushes-destination-starved-after-a-cut.md), each of those pushes held the other destination back until a window had been wasted.

**Fix.** An excuse outlasts its backlog if the next begins within a tick, and the destination has already been tried afresh once and has lagged again. It still ends with the connection, after a longer rest, or once the destination keeps up.

**Test.** `OnePushAtATime.ToASlowDestinationLeavesTheRestOfTheLinkToAnother`.

**Cost.** A destination that has lagged in two backlogs in a row may stay excused in a third, for up to 64 windows.
