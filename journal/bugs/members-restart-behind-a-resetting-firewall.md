# A node that restarts behind a firewall that sends resets answers alone

Status: fixed.

**Who found it.** An independent tester (a model).

**How it shows.** A node restarts while a firewall answers all its dials, and those to it, with TCP resets. Until that ends, it lists no jobs or datasets, calls living jobs ended, and confirms an `end_job` that nobody hears. A firewall that drops, or rejects with ICMP as is nftables' default, gives `NodeUnreachable`.

**Cause.** A reset is what a machine sends when no node listens. So the node sees exactly what the first node sees when a whole cluster starts again after a crash or a stop in turn.

**What was tried.** Nothing was built, since no evidence tells the two apart. The node could wait for one member that its file of lives names. The first node of every restarted cluster would then refuse to make a job until a second one ran, or all others were removed.

**Fix.** A reset from the catalog's address is no answer, so the node has not joined. A member takes refused dials for stopped peers only while it reaches the catalog. See [the decision](../members-in-the-catalog.md).

**Test.** `test_a_node_that_restarts_in_a_cut_lists_no_jobs_wrongly`, `Members.RefusedDialsAreSilenceToANodeThatCannotReachTheCatalog`.
