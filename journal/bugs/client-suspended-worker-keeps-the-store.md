# A suspended worker keeps its node's whole store after the node's end

Status: open.

**Who found it.** An independent tester (a model).

**How it shows.** A worker with no view is suspended, and its node then ends. The store's pages stay in `/dev/shm` until the worker resumes. If they take over half of it, the node cannot start again.

**Cause.** Each worker locks all the store's pages, and only its own thread narrows that lock once the node has ended.

**What was tried.** Nothing, for lack of time. A node that stops knows each worker's pins. For a crash, a worker's lock would have to cover only what it has been given.

**Test.** `test_a_suspended_worker_with_no_view_keeps_none_of_an_ended_store`, expected to fail.
