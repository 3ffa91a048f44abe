# The first call after a restart without the catalog takes two timeouts

Status: open.

**Who found it.** An independent tester (a model), with a recorded load.

**How it shows.** A node restarts while the catalog is away. A worker's first call that needs the catalog raises `NodeUnreachable` after 1.8 T, against promise 3c.

**Cause.** The node accepts no worker until it has given up on joining. The reconnection waits for that, and the request that follows does not carry the call's age.

**What was tried.** Nothing, for lack of time.

**Test.** `test_a_call_whose_node_restarts_without_the_catalog_raises_in_one_timeout`, expected to fail.
