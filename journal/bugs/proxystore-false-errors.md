# The ProxyStore connector raised NodeUnreachable for healthy nodes, and hung in a forked child

Status: fixed.
Reproducer: `dask_proxystore_connector_gives_false_errors`

**How it showed.** A receiver with no `$PLASMID_SOCKET` found no node. One thread's refused put failed another's get. With `detached=False` a
connector never worked after its node restarted. A child that was forked while another thread connected waited for ever.

**Cause.** Only a socket from an argument travelled with proxies. Any `NodeUnreachable` closed the shared connection, or none did. The child inherited
a held lock.

**Fix.** The socket in use travels. A connection is replaced if it has itself ended, and only then. A fork gives the child a new lock.

**Test.** `test_a_socket_from_the_environment_travels_with_a_proxy`, `test_a_refused_put_fails_no_other_threads_get`,
`test_a_connector_of_attached_objects_works_again_after_a_restart`, `test_a_child_that_is_forked_while_a_thread_connects_does_not_hang`.

**Cost.** None.

**Review.** An independent review read this code for races, and found nothing.
