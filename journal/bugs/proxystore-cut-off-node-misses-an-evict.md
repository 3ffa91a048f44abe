# A node that is cut off serves a ProxyStore object after its `evict`

Status: open.

**Who found it.** An independent tester (a model).

**How it shows.** A node has read an object, and is cut off. Five timeouts after `evict` has returned elsewhere, that node still gives the bytes. The connector promises `None` within `--timeout`.

**Cause.** The connector's objects are detached, and a cached copy of a detached object has no lease (7a).

**What was tried.** No fix was built. The connector could raise once its node has reached no member for `T`. With `detached=False` objects have leases, but end with their process.

**Test.** `test_a_node_that_is_cut_off_serves_no_evicted_object`, expected to fail.
