# A socket that another user kept bound to a node's port could still take a dial

Status: fixed.

**How it showed.** An independent review attacked the fix of [the relayed handshake](node-relayed-handshake.md). While a node was down, another user bound 300 sockets to its port without listening, which does not keep the node from starting. Later he connected them to the ports from which a peer would dial next. TCP joined the peer's dial to one of them by a simultaneous open. He passed the handshake on, and read an object. His sockets must not be reset meanwhile. A packet filter saw to that in the trial, as a firewall that drops would.

**Cause.** The first fix assumed that a dial can be taken only before the node listens. This connection is younger than the listener.

**Fix.** The Hello names the dialer's end of its connection. If the Hello arrives from anywhere else, `PortGuard` asks the kernel who has the socket between the node's port and that end, on every interface, and the node hangs up if it is another user. That is before the Answer, while he still needs the socket. It does not matter by which way he passes the Hello on, and a proxy has no socket on the node's own address. The check of the listener's age stays, since it needs no help from the kernel.

**Test.** `test_a_node_answers_no_dial_that_ends_at_another_users_socket_on_its_port`. The simultaneous open itself was rerun by hand, and is refused.

**Cost.** Protocol: 6 of the 16 bytes of the Hello's nonce carry the address, which leaves 80 random bits. One more descriptor, one more hash for each dial, and a few questions to the kernel for each connection through a proxy.

**What it cannot see.** A connection whose addresses are translated on the way, an IPv6 dialer whose socket differs from its name before the last four bytes, and anything on a kernel without `sock_diag`. There the intruder is on the path, and `--encrypt` is the defence.

**Wrong guesses.** Binding without `SO_REUSEADDR` would keep him out, but also a restarted node for a minute. Only recent kernels list sockets that are merely bound.

**Review.** An independent review ran honest set-ups against the check: nodes of two users with one secret, wildcard, dual-stack and IPv6 listeners, a third user's proxy, network and user namespaces, a published port, address translation, and no netlink. All worked. [Root's proxy on the node's own port](node-refused-roots-proxy.md) did not. The handshake fuzzer passed 300,000 inputs.
