# Another user could get between two nodes when one restarted

Status: fixed.
Reproducer: `security_other_user_relays_a_restarted_nodes_handshake`

**How it showed.** While a node was down, another user listened on its port and took a peer's dial. Once the node was back, he passed the handshake on, and then read every object between the two.

**Cause.** Nothing tied a handshake to the connection that carried it.

**Fix.** He can take a dial only before the node listens. So the Answer now says for how long the node has listened, signed, and masked against a replayed Hello. A dialer whose connection is older than that hangs up before its Proof, and dials again without telling the `Core`. Only lengths of time are compared, so clocks need not agree.

**Test.** `test_a_dial_that_was_taken_while_a_node_was_down_cannot_be_passed_on`, `Handshake.OnlyTheDialerLearnsHowLongTheAcceptorHasListened`.

**Cost.** Protocol: 4 of the 16 bytes of the Answer's nonce carry the time, which leaves 96 random bits. One more hash for each end. A node that has only just started may be dialed twice.

**Wrong guesses.** Signing the TCP endpoints would break proxies. Asking the kernel who owns a local peer's socket would refuse two users' nodes that share a secret, and would miss an intruder who relays by way of a second machine.

**Review.** An independent review broke this fix with [a socket that stays bound to the port](node-socket-kept-on-the-port.md), and added a check of who holds the dialer's connection.
