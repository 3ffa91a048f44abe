# A node that is cut off serves a ProxyStore object after its `evict`

Status: fixed.

**Who found it.** An independent tester (a model).

**How it shows.** A node has read an object, and is cut off. Five timeouts after `evict` has returned elsewhere, that node still gives the bytes. The connector promises `None` within `--timeout`.

**Cause.** The connector's objects are detached, and a cached copy of a detached object has no lease (7a).

**Fix.** A node's statistics have `out_of_touch`, once no member has answered for `0.9 T`. The connector looks at that after each read, and raises `NodeUnreachable`. Nodes that are cut off together still serve their copies, since to them it is the others that have gone. With `detached=False` objects have leases, which cover that too.

**Test.** `test_a_node_that_is_cut_off_serves_no_evicted_object`.

**Cost.** One more exchange with the node for each read. The survivor of two nodes raises while the other is silent, until that one is removed. A cut that began while the members were starting took `1.4 T` to count.
