# A node that is its own only seed, and restarts during a cut, takes itself for the whole cluster

Status: open.

**How it showed.** An independent tester (a model) found it. Until the cut heals, `jobs` and `ls` there are empty, and `refs` raises `JobEnded` for a living job. A first node with no `--join` does the same for a moment after a reboot.

**Cause.** It was told of no other node, so it cannot tell a restart from a new cluster.

**Tried.** It waits up to 2.5 s for members, which dial it twice a second. That covers a restart without a cut. Members' addresses in `SOCKET.lives` would cover a cut but no reboot, and were not tried. A second name in `--join` avoids it.

**Test.** `test_a_node_that_is_its_only_seed_and_restarts_in_a_cut_lists_no_jobs_wrongly`, which is expected to fail.

**Cost.** None.
