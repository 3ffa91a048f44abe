# A put that fitted raised StoreFull because peers were being sent an object

Status: fixed.

**How it showed.** An independent tester of the nodes found it. Peers fetched a large primary for longer than `--full-timeout`. A put that needed that object spilled or moved failed, although no view was held.

**Cause.** Each piece pins its copy until it is acknowledged, and the pieces of a transfer overlap. So the copy was never unpinned.

**Fix.** Before the head of a line fails, it gets one *lull* if that could make its room: no more blocks are sent from memory until the pins have drained and the room has been made, or for half a second if it cannot be.

**Test.** `ServedObject.*`. In the tester's script both puts now succeed.

**Cost.** The put waits for `--full-timeout` first. Peers' bulk reads from that node pause while the room is made. A `StoreFull` can come later by the lull, and by one more `--full-timeout` if the lull released memory.

**Wrong guesses.** To count serving as progress would let readers that never end keep a put waiting for ever.

**Review.** Another tester had a disk hang during a lull, and found nothing.
