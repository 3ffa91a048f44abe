# A put whose node dies in its last round trip raises, and leaves its dataset

Status: open.

**How it showed.** The node of a put with several copies dies after telling the other holders that their copies are final, and before answering its caller. The caller gets `NodeUnreachable`, and the dataset stays.

**Why it cannot be fixed.** A caller talks only to its own node. To the other holders, a node that died just before its answer looks exactly like one that died just after. In the second case they must keep the dataset, so they keep it in both.
A further exchange only moves the moment. The window was once the whole time of copying, and is now one round trip. The error gives the dataset's name, so that it can be freed.

A put into a job with several copies shares [that commit](../jobs.md), and so has the same window.

**On a draining node the window was longer,** if the put had one copy, since only puts with several copies were committed. The promise check saw such a node cut off 40 ms into a put, raise, and die before its free
had reached any other. Now every put that is passed on is committed, which the simulator's case `passed_on_put_dies_with_its_node` checks.
That case also showed that such a put sent its bytes twice: the steward took the pinned source for a last cached copy, and had the drain hand it on too.

**A scatter with one copy has no commit.** That would cost the main job two messages for each pair of nodes, and was not built. What such a scatter leaves when its node dies is listed by `refs`, and ends with the job.

**Test.** `test_a_put_whose_node_dies_in_its_last_round_trip_leaves_nothing`, which is expected to fail.

**Review.** An independent review agrees, by reading. Telling the caller first would give a name whose copies may then go, which is worse. If a holder fails too, just as the copies are made final, the window lasts until it has been replaced.
