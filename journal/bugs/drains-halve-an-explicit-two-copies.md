# A drain left one copy of an object that asked for two

Status: fixed.

**Who found it.** An independent tester (a model).

**How it showed.** In a cluster of two, an object was put with `copies=2` into a job with the default. A drain by hand then succeeded with one copy left, against promise 8a.

**Cause.** Since d766ffcd [a drain makes do with one default copy](drains-wanted-two-default-copies-from-one-node.md). A put whose `copies` equalled its job's was taken for one that named none.

**Fix.** A put that names no number leaves it to the node. Those that name one go into another share, whose description says so.

**Test.** `test_a_drain_keeps_the_copies_that_a_put_asked_for`.

**Cost.** A job can have one more share on a node.
