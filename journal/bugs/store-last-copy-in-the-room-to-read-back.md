# A last copy that no other node can take may keep spilled objects from being read

Status: fixed.

**How it showed.** An independent tester of the nodes found it. A node was at its spill limit, and had cached another node's object. That node died, and there was no third. A get of a spilled object then raised `StoreFull`, until something was freed. Other nodes could still fetch it.

**Cause.** The store and the file are both full of last copies, so nothing can leave to make room.

**Fix.** [The copy is now moved to another node](store-full-disk-left-no-room-to-read-back.md) if one has room. Without one, evicting it would lose an object, and spilling it would break `--spill-limit`. Exchanging memory and file block by block was not built, since a failing disk could then cost both objects.

The worker now [copies the object into its own memory](store-disk-fills-behind-a-large-put.md) instead.

**Test.** `test_a_last_copy_that_no_other_node_can_take_leaves_room_to_read_back`.

**Cost.** Such a read first waits for `--full-timeout`.
