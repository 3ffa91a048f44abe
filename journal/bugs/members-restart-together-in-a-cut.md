# A seed that restarts behind a cut can still found a new cluster

Status: open.

**Who found it.** It is what remains of [a wider bug](members-own-seed-restarts-in-a-cut.md), which an independent tester (a model) found.

**How it shows.** The only seed restarts during a cut, and either has lost its file of lives or is joined by another node that has just started. Until the heal, they list none of the other side's jobs and datasets.

**Cause.** They see exactly what the nodes of a cold start see.

**What was tried.** A seed that is alone now waits for the members that it knew. To wait for them even when another node has joined would stop every cold start on spot machines, where the old members never answer. With a second seed on the other side, the nodes wait only `T/2` for the same reason. `--peers` avoids it.

**Test.** `test_a_seed_and_a_new_node_behind_a_cut_list_no_jobs_wrongly`, expected to fail.
