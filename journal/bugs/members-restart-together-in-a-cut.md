# A seed that restarts behind a cut without its memory founds a new cluster

Status: fixed.

**Who found it.** It is what remains of [a wider bug](members-own-seed-restarts-in-a-cut.md), which an independent tester (a model) found.

**How it shows.** A seed restarts during a cut, and has lost its file of lives or is given other seeds. Until the heal, it lists none of the other side's jobs and datasets.

**Cause.** Without the file, it sees exactly what the first node of a new cluster sees, so no rule can tell the two apart.

**What was tried.** These cases are fixed:
- A seed that another new node joins keeps its silent acquaintances as members that [lists miss](../lists-by-audits.md). `test_a_seed_and_a_new_node_behind_a_cut_list_no_jobs_wrongly` shows that.
- The other seeds are among those acquaintances. They had been left out, since the options name them, but a seed that never answers is not in the view.
- To name only oneself in `--join` counts as the same options as no `--join`.

To dial old acquaintances under any options would merge a node that is moved to another cluster with its old one. `--peers` avoids the bug.

**Fix.** No node founds a cluster. One that cannot reach the catalog has not joined, and raises `NodeUnreachable`. See [the decision](../members-in-the-catalog.md).

**Test.** `test_a_node_that_restarts_in_a_cut_lists_no_jobs_wrongly`, `test_nodes_that_restart_together_in_a_cut_found_no_cluster`.
