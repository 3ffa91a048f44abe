# A pause of its node made a ProxyStore connector close its connection, and end its objects

Status: fixed.

**How it showed.** An independent tester of the clients paused a node while a connector with `detached=False` retried a `get_batch` of 300,000 keys. After the thaw all its objects gave `OwnerDied` (2c).

**Cause.** The connector tested for its connection's end with a call of `stats`. Once 16 MiB of requests are unsent, any call fails at once, though the connection lives.

**Fix.** `Client::has_ended` says whether the connection has ended, and sends nothing. Dask's workers use it too.

**Test.** `test_a_connector_keeps_its_objects_through_a_pause_that_clogs_its_connection`.

**Cost.** One more method of the C++ client.

**Review.** A second tester ran the case again, and found nothing.
