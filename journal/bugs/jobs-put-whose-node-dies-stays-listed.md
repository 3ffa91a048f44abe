# A put whose node dies leaves some of its objects in `refs`

Status: open.

**Who found it.** An independent tester (a model), at 831657b4.

**How it shows.** A node dies during a job's `put_many`, which raises. The objects that had reached another node stay in `refs` until the job ends. If the task runs again, the job lists those results twice. With keys, only one result has each key.

**Cause.** A holder cannot tell a copy whose put has returned from one whose put was under way, and the heir lists all that it finds.

**What was tried.** The founder now [leaves a call's objects out of lists](lists-showed-what-a-call-took-back.md) until its end, but that knowledge dies with it. An heir needs a record that is made after the call's last copy and before its return.
In the catalog, that would make every such put fail while the catalog is away, which puts survive today. At the holders it is [the commit](../forwarding.md#why-the-commit-stays) for a whole call, and an heir that misses the one holder with the commit would free confirmed data. Neither was built.

**Test.** `test_a_put_whose_node_dies_leaves_nothing_in_refs`, expected to fail.
