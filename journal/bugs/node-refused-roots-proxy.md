# A node refused every dial that came through root's proxy on the node's own port

Status: fixed.

**How it showed.** By an independent review. A node listened on `0.0.0.0`, and a proxy of root's passed on what came to the same port over IPv6. Gets from that node gave `OwnerDied`. By reading, a transparent proxy would be refused likewise.

**Cause.** [The check of who took a dial](node-socket-kept-on-the-port.md) took every other user for an intruder.

**Fix.** Root's sockets pass, since root can read the secret anyway. A third user's proxy on the node's own address and port cannot be told from the attack, and needs another port.

**Test.** `test_roots_proxy_may_have_the_nodes_own_port`.

**Cost.** None.
