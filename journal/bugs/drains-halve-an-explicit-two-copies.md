# A drain leaves one copy of an object that asked for two

Status: open.

**Who found it.** An independent tester (a model).

**How it shows.** In a cluster of two, an object is put with `copies=2` into a job with the default. A drain by hand then succeeds with one copy left, against promise 8a. Nothing is lost until the other node fails.

**Cause.** Since d766ffcd [a drain makes do with one default copy](drains-wanted-two-default-copies-from-one-node.md). A put whose `copies` equals its job's is taken for one that named none.

**What was tried.** No fix was built. Giving the job itself `copies=2` avoids it.

**Test.** `test_a_drain_keeps_the_copies_that_a_put_asked_for`, expected to fail.
