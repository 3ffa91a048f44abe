# A gather could raise `StoreFull` for an object whose first read from disk failed

**How it showed.** At seed 295719 of a million, reads of a spill file failed for a while. A gather that fitted gave `StoreFull` for a spilled object after `--full-timeout`. It named that object twice, and the other entry got the bytes. Nothing is lost.

**Cause.** Traced at 943977c4, since the seed has shifted. The two entries were in different slices, and both pinned a copy that was being fetched anew. That fetch failed, and the first entry needed room to try the disk.
The second entry's pin kept the dead copy's room, and its slice could not open until the first had settled.

**What was tried.** In 9eb9731e a new copy takes over the room of the unreadable one that it replaces. That stays, since it mends the opposite case, but the seed still failed with it. The first guess, that the read lost its place in the line, was wrong.

**Fix.** A gather that has stood still for a tick, with a read that waits for room, unpins the dead copies of its unopened slices. Those entries take their room anew when they open.

**Test.** `Heap.ASliceThatCannotOpenGivesUpTheRoomOfADeadCopy`, in which damage kills the copy. The seed had shifted again, and passed without the fix.

**Cost.** While such a read waits, each tick begins a paced pass over the unopened entries.
