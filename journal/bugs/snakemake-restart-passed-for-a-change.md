# After its node had restarted, a Snakemake workflow started no job until its long jobs had ended

Status: fixed.

**How it showed.** Found by reading the code, and confirmed by the test. A node restarted while a long job was reading an input. When the next job needed that input,
the plugin said that it had changed, and held up the scheduler until the long job ended, which can take days.

**Cause.** The plugin took [any other path for another version](snakemake-link-moves-under-a-running-job.md), and a restarted node has a new directory. It drew the same
conclusion from any error, such as `NodeUnreachable` while the node was still down.

**Fix.** If the paths differ, the plugin compares the two copies: their names, and their files' modes, times and bytes. If they are alike, the new job shares the old link.
While the node is down, the plugin dials it again for as long as it would have waited for the running jobs.

**Test.** `test_after_a_restart_a_job_waits_for_a_long_one_only_if_their_input_has_changed`.

**Cost.** Until a moment at which no running job has the input, each new job costs one comparison, and the former node's copy stays in `/dev/shm` beside the store.

**Review.** An independent tester found that `ObjectLost`, from the silent holder of a put, still passed for a change. An open of a name is now repeated after any error but `ObjectFreed`:
`test_a_put_has_not_changed_because_its_holder_is_silent`. For a path, `StoreFull` still means a wait for the running jobs, since their version may be what takes the room.

**Wrong guesses.** Comparing the datasets' keys would not do: that of a master copy in tmpfs can change with the node, and the old copy is no longer checked by any node.
