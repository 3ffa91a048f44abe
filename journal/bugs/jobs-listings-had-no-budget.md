# Workers that listed a job together had nodes killed for lack of memory

Status: fixed.

**Who found it.** An independent tester (a model), with no fault.

**How it showed.** When 64 workers a node called `refs` on a job of 100,000 objects, the kernel killed nodes of 256 MiB, and objects were lost with both their copies. When 1,920 workers listed 4,000 objects, the steward queued gigabytes. `locations_many` from 1,280 workers took a steward to 387 MB.

**Cause.** No answer that is longer than its question counted against a budget. Each list gathered 2.6 MB on its node, and any number ran at once. A steward answered every question at once, whatever it had yet to send. Lists repeat their question at each beat, so a queue of half a second fed itself. `keys`, `jobs`, `locations_many` and a worker's census were as unbounded.

**Fix.** All these questions take turns: see [long answers](../long-answers.md). The asking node has four open with each party, and none for a worker that has not read its replies. The answering node holds questions back while its earlier answers have not left, and merges repeats. A node that is short of heap has a worker's further batches of `locations_many` sent again later.

**Test.** `test_a_node_outlasts_every_call_from_all_workers_at_once`, `test_a_node_outlasts_one_worker_with_hundreds_of_listings`, and the `LongAnswers` unit tests.

**Cost.** See that entry. A node may answer a new worker's `Locate` with an empty `Done`.
