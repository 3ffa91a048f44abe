# A spill disk that hangs holds up objects that are in memory

Status: open.

**How it showed.** An independent review saw it by reading, and a second reproduced it. A node's disk hangs while it pushes a spilled object to a peer. That peer then gets an object of 2 MiB that the node has in memory, and has not got it after twice `--timeout`. Promise 9g says of a copy that cannot be read that other objects are not affected.

**Cause.** A peer's grants are answered in order, and `Sender::send_next` waits while the first one's block is read from disk. Only express grants pass it. By reading, the wait ends when the disk is taken to have failed, after the longer of `--timeout` and `--full-timeout`, and other peers are not held up.

**Fix.** None has been tried. A piece from memory would have to overtake the grants that wait for the disk, as an express piece does.

**Test.** `test_a_disk_that_hangs_delays_no_object_that_is_in_memory` is expected to fail.

**Cost.** None.
