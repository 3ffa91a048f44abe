# Repairs filled a node so that its gets raised `StoreFull`

Status: fixed.

**Who found it.** A review (by a model).

**How it shows.** Three nodes with no `--spill-dir` are five eighths full of objects with two copies. One crashes, and repairs fill the others to fifteen sixteenths. Their gets of anything larger than the rest raise `StoreFull`, even after the third node has come back empty. Nothing is lost, and a free or a disk ends it.

**Cause.** If every node declines a second copy, its owner insists, since to keep data comes before to stay available. Nothing moves that primary again when another node has room.

**Fix.** When a read has waited in vain for a sixteenth of `--full-timeout`, and the view shows a member with room, [the node asks the owners](../../src/transfer/push/relief.h) to replace as many primaries as the read lacks. Homes stay. Each copy is kept until its witnesses have vouched, as in any handover.

The first version demoted those copies at once, and retained them meanwhile. That passed both tests, but the simulator failed 11 of 2,900 seeds, since a worker's primary must have its stand-in first (2a).

To hand on every such copy as soon as possible was rejected by reasoning: the node would have to keep offering up to millions of them for as long as the cluster is full. On demand, only what some reader needs is moved.

**Test.** `test_a_node_that_repairs_have_filled_can_read_once_another_has_room`.

**Cost.** That read waits for the move, and for up to `T` more, since members tell of their room once in a timeout. A node looks at no more than 16,384 of its primaries, once in `T`. Datasets are not moved, and opening one moves nothing. While no member has room, the read still fails: the cluster is full.
