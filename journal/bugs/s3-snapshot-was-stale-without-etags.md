# A snapshot was stale on a server without ETags

Status: fixed.

**Who found it.** An independent tester (a model), at 831657b4.

**How it showed.** An object was replaced by one of the same size within a second, and later runs read the old bytes.

**Cause.** Only the time told the versions apart, and its fraction was dropped.

**Fix.** The fraction is kept. An object whose ETag is no hash is read only once the server's clock has moved on from its time.

**Test.** `test_a_snapshot_is_never_stale_on_a_server_without_etags`.

**Cost.** Up to a second for a new object on such a server. Beside release 3.0, a bucket's snapshot may be cached twice.
