# After a reboot and a rolling restart, a dead worker's objects failed every drain by hand

Status: fixed.

**Who found it.** An independent tester (a model).

**How it showed.** A worker scatters objects, and its machine reboots. The other nodes are then restarted, and hand its objects on. `plasmid drain` gives up on their holder, and `plasmid remove` is refused since a node runs under that name. SIGTERM still stops the holder after 25 s, and nothing is lost.

**Cause.** A drain by hand needs the worker's word or proof of its end. `plasmid remove` gives that proof for a running node's earlier lives, but only a member that saw such a life knows of it.

**What was tried.** There was no time for a fix. The manual also named `--orphan-time` and a restart after a reboot as remedies, which they are not: orphans go only when room is short. To excuse them would call a node safe to stop while objects of a worker that may live would end with it.

**Fix.** The catalog keeps the displaced life, so `plasmid remove` works on any member, and gives that proof.

**Test.** `test_removing_a_rebooted_node_lets_drains_finish_after_a_rolling_restart`.

**Cost.** None. A drain by hand still needs that command, since the worker may live.
