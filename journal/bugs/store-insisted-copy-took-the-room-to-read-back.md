# A drain or a repair could take another node's room for reading spilled objects back

Status: fixed.

**How it showed.** An independent tester of the store found it. A node at its spill limit had cached an object whose holder was then drained. No node had a quarter of its store to spare, so the owner insisted, and the cached copy became a primary. The node could then not read its spilled objects, until something was freed. Another node had room.

**Cause.** A new primary [must leave room to read](store-full-disk-left-no-room-to-read-back.md). For a copy that is already there, that was checked at a promotion and at a first offer, but not when the owner insisted.

**Fix.** It is checked for every placement.

**Test.** `test_a_drain_leaves_another_node_its_room_to_read_back`.

**Cost.** The owner goes on to the next node.
