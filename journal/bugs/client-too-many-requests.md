# Large scatters and hundreds of gathers raised StoreFull although every store had room

Status: fixed.
Reproducer: `client_large_scatter_raises_store_full`, `client_many_async_gathers_raise_store_full`

**How it showed.** Of 500 gathers of 4,000 objects on one connection, all after the 311th failed while their holder paused. So did some hundred thousand objects of a scatter of two million.

**Cause.** The node rejects a request once a worker's unanswered ones of that kind hold 256 MiB. Only pushes were slowed down before that point.

**Fix.** `RequestThrottle` keeps the same account in the client, and holds back gets, frees and the seals of scatters until earlier ones end. Small requests have a line of their own, so they pass large ones. The node watches a held get's homes and owners from the start of the call, so its errors are not late. One scatter has at most 262,144 unsaved objects, which leaves room for others.

**Test.** `test_gathers_beyond_the_nodes_allowance_wait_and_let_small_gets_pass`, `test_a_stalled_scatter_keeps_within_the_nodes_allowance`, and the unit tests `Throttling.*`.

**Cost.** A held request waits for earlier ones even if they concern other nodes, and takes 72 bytes a ref in the worker meanwhile. No change of protocol.

**Review.** An independent review read the throttle and found nothing. With their owner frozen, the last of 300 gathers of 4,000 on one event loop failed after 1.55 timeouts of 4 s, and a little sooner once errors were cheaper to make: [that is still open](client-a-million-errors-take-time.md).
