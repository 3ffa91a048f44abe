# Repairs can fill a node so that its gets raise `StoreFull`

Status: open.

**Who found it.** A review (by a model).

**How it shows.** Three nodes with no `--spill-dir` are five eighths full of objects with two copies. One crashes, and repairs fill the others to fifteen sixteenths. Their gets of anything larger than the rest raise `StoreFull`, even after the third node has come back empty. Nothing is lost, and a free or a disk ends it.

**Cause.** If every node declines a second copy, its owner insists, since to keep data comes before to stay available. Nothing moves that primary again when another node has room.

**What was tried.** No fix was built. A holder could hand on the copies that it was made to take, as it does [a last copy that took the room for reading back](../last-copies-in-drains.md). But it would have to keep offering up to millions of them for as long as the cluster is full.

**Test.** `test_a_node_that_repairs_have_filled_can_read_once_another_has_room`, expected to fail.
