# A node that stopped removed its successor's socket

Status: fixed.

**How it showed.** A node was started at the path of one that was still stopping. Workers then found no socket.

**Cause.** The old node closed its listening socket, which let the new one take the path, and only later unlinked whatever was there.

**Fix.** A node removes its socket while it still listens, and only if the path still leads to the inode that it made.

**Test.** `test_a_node_that_stops_leaves_its_successors_socket`.

**Cost.** None.

**Review.** By reading, an independent review checked the order of removal and closing, and found nothing.
