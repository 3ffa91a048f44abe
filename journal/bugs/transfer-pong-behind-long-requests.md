# A worker and its node took each other for dead while the node read that worker's long requests

Status: fixed.

**How it showed.** On an overloaded machine, `test_a_stream_in_parts_yields_each_object_and_has_one_timeout` got `OwnerDied` for the reader's own objects, and once `NodeUnreachable` for its own node. Both break promise 2b.

**Cause.** Pings and pongs share one socket with a worker's requests and replies. That test queues 19 streams of 200,000 refs, and the node reads about one socket buffer in each round of its loop.
Both sides ran and counted ticks, while the pong, or the worker's ping, waited behind the requests for longer than a timeout. A reader on another node got the same false error.

**Fix.** Traffic that only a running process can cause counts as proof. When an owner's pong is a tick late, the node sets aside those who have asked, and notes how much the socket holds.
It answers them once it has read more than that, or sent more than the socket can take. So the proof is never older than its question, and a frozen owner gives none.
A worker counts it as a sign of life when a socket that was full takes more bytes. Leases are still renewed only by the owner's `Confirm`, which cannot overtake a free.

**Test.** `test_long_requests.py` slows a node's reads, and got both errors before the fix. It also checks that a node or an owner that freezes in the middle of a request is given up in time.
`OwnersNode.VouchesOnASignOfLifeOnlyToThoseWhoHadAskedBefore`. No test has a ping wait behind long replies.

**Cost.** A node that freezes with its socket full can be given up one tick later, still within `T`. No message has changed.

**Review.** An independent reading confirmed that only an owner's `Confirm` renews a lease.
