# A worker that only watched a stopping node kept it for 25 s

Status: fixed.

**Who found it.** A reading of the code, while a worker's first message was being added.

**How it showed.** With any worker connected, `plasmid stop` or a loop over `stats`, such as a Dask worker's, kept the node for its whole 25 s.

**Cause.** [Idle workers](drains-waited-for-idle-workers.md) count as busy for 3 s after any worker's call. `stats` was a call, and so was the end of each connection with which `plasmid stop` looks.

**Fix.** Connecting, closing and `stats` do not count.

**Test.** `test_a_worker_that_only_watches_does_not_keep_a_stopping_node`.
