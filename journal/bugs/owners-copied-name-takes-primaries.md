# A second node with a copied name took primaries that were meant for the first

Status: fixed.

**How it showed.** An independent review started a node with another's `--advertise`, and had it call an owner's node once. A drain then moved an object to
the second node and succeeded. When that node was stopped, the object was lost. A scatter, a put of two copies and the drain of a dataset did the same.

**Cause.** A connection is used in both directions, and the name of its dialer is only the dialer's word.

**Fix.** A node takes no primary from a peer, and vouches for no dataset, until some peer's dial to its name has reached it. If it is asked before that, it sends
`DialBack`, and the asker dials a probe link. No dial leads to a second node, so it takes nothing. If another incarnation answers the dial, the asker resets the link that
has misled it, and offers the primary again. If nobody answers for a timeout, the primary is refused with `NodeUnreachable`.

The converse, one node that counts twice under two names, cannot happen. Holders are known by address, so two host names of one address are one holder.
A node refuses a dial to any address but its own name, so a second address of it counts as a dead node (`Handshake.ANodeRefusesACallMeantForAnother`).

The proof lasted for the node's life, [which was a bug](owners-name-stayed-proved-after-its-address-moved.md). A node whose address is later given to another is a holder that has become unreachable, so drain it before moving its address.
The second node's own workers are owners that no other node can find, so gets of their objects elsewhere may raise `OwnerDied`.

**Test.** `test_a_drain_does_not_count_on_a_second_node_with_a_copied_name`, `test_a_second_node_with_a_copied_name_is_given_no_primary`,
`test_the_name_of_a_node_that_is_down_gets_a_second_node_no_primary`, `test_a_drain_leaves_no_dataset_to_a_second_node_with_a_copied_name`,
`test_a_node_does_not_start_under_the_name_of_one_that_runs`, and `Dialback.APrimaryWaitsUntilADialHasReachedTheNode` with its neighbours.

**Cost.** One new message. At most once in a node's life, a primary waits for one more connection. A node that no peer can dial still reads and takes pushes, but gets no primaries.
A node whose advertised name drops its own dial starts later, by half of `--timeout` and at most 3 s.

**Wrong guesses.** That it is enough for a node to dial its own name at start, and to refuse to start if another answers. That check stays, for its clear error, but misses a first
node that is silent just then. And that each owner's node must verify each holder, which would cost a connection for every pair of nodes.

**Review.** An independent review made the first scatter, put of two copies and dataset to a node that had never been dialed, during cuts in either direction, pauses of either node, and dials that were rejected or dropped,
each for under `T/2`. It also scattered among 80 such nodes, and from a node short of descriptors. No call failed. With a node that cannot be dialed at all, puts and repairs went elsewhere, but
[a large scatter failed late](owners-undialed-node-failed-a-scatter-late.md). That the proof lasts for life was checked only by reading.
