# A drain of tens of thousands of jobs overloads the cluster, and stalls

Status: open.

**Who found it.** An independent tester (a model).

**How it shows.** Five nodes on three cores, with `T` at 2 s, have 32,000 jobs of three small objects each. One, behind a link of 100 ms, gets SIGTERM. After 75 s it still has 70,000 last copies, all cores are busy, and healthy nodes find each other silent. With the same objects in one job it stops at once. Nothing is lost.

**Cause.** Not fully traced. Each share has its own placement and push queue, and each change of the view wakes every steward and moves every report. Once that makes a node late, the view changes again.

**What was tried.** Stack samples showed `PushQueues::scatters_to` walking all queues to a peer for each promotion. It now walks only those of scatters, but the drain stalls as before. Later samples are spread over the work that each share does at a change of the view, so that work would have to go in steps, and placements of many shares to share a queue.

**Test.** `test_a_drain_of_very_many_jobs_ends` in `make soak`, expected to fail.
