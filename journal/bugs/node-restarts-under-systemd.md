# Under systemd a restart could wait 15 minutes, cut containers off, or forget the last life

Status: fixed.

**Who found it.** An independent tester (a model), with scripts that imitate systemd.

| How it showed | Cause | Fix |
|---|---|---|
| After a crash, the restart waited for `TimeoutStopSec` | The store's sweeper had inherited a blocked SIGTERM, and waited for a suspended worker | It tries for one more second after that signal, and ends |
| A container that binds `/run/plasmid` never connected again | systemd removed the directory at each stop | `RuntimeDirectoryPreserve=yes` |
| Before systemd 248, a crashed node's workers' objects were not freed at its restart | Without `$SYSTEMD_EXEC_PID` the file of lives lies in that directory | The same |

**Rejected.** `KillMode=mixed` would kill the sweeper before it had freed any page, and the next node might then find no room.

**Test.** `test_a_sweeper_that_waits_for_a_suspended_worker_ends_at_sigterm` and `test_the_unit_keeps_the_directory_that_containers_bind_across_restarts`.

**Cost.** The pages that a suspended worker's forked children keep are freed only when those end.
