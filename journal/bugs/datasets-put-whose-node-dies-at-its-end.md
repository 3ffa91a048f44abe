# A put whose node dies in its last round trip raises, and leaves its dataset

Status: open.

**How it showed.** The node of a put with several copies dies after telling the other holders that their copies are final, and before answering its caller. The caller gets `NodeUnreachable`, and the dataset stays.

**Why it cannot be fixed.** A caller talks only to its own node. To the other holders, a node that died just before its answer looks exactly like one that died just after. In the second case they must keep the dataset, so they keep it in both.
A further exchange only moves the moment. The window was once the whole time of copying, and is now one round trip. The error gives the dataset's name, so that it can be freed.

A put into a job with several copies shares [that commit](../jobs.md), and so has the same window.

**On a draining node the window is longer,** if the put has one copy. Only puts with several copies are committed, so the copy that is passed on counts from its arrival. The promise check saw such a node cut off 40 ms into a put, raise, and die before its free
had reached any other. That error now gives the name too. The fix is to commit every put that is passed on, which `Commits` cannot yet tell from a record that still asks for one copy. This case has no test of its own.

**Test.** `test_a_put_whose_node_dies_in_its_last_round_trip_leaves_nothing`, which is expected to fail.

**Review.** An independent review agrees, by reading. Telling the caller first would give a name whose copies may then go, which is worse. If a holder fails too, just as the copies are made final, the window lasts until it has been replaced.
