# A failing `epoll_ctl` aborted a node, and `ENOBUFS` ended an owner

Status: fixed.

**How it showed.** It was suspected by reading, and shown by making the calls fail. The node aborted at its next connection, or closed a worker's socket and so freed all of that worker's objects.

**Cause.** The poller took a refusal for a broken invariant, though `fs.epoll.max_user_watches` or a lack of memory causes one. `would_block()` did not know `ENOBUFS` and `ENOMEM`. Failing to map a dataset's room again was a broken invariant too.

**Fix.** The poller looks at a refused descriptor with `poll` every 5 ms, until epoll takes it. The two errors mean "try again", on every socket. A room that cannot be mapped stays taken, and its removal is repeated.

**Test.** `test_a_kernel_that_is_short_of_memory_fails_no_call`.

**Cost.** None, outside a shortage.

**Review.** An independent review read the poller's fallback, and found nothing. It then made the node's own allocations fail, which [aborted it](node-address-space.md). That is fixed.
