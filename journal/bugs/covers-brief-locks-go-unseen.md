# A brief lock on a covered file does not exclude one on its master copy

Status: ended with covers, which [snapshots](../snapshots.md) replaced. A lock on the master's path is a lock on the master: `test_the_master_copy_and_the_commands_identity_stay_as_they_are`. That also ends a case which an independent tester (a model) found later: `/proc/locks` leaves out the locks of other PID namespaces, so in a container even a lasting lock went unseen. The rest of this entry describes version 2.

**How it shows.** It is what remains of [hidden locks](covers-hid-locks-and-attributes.md), which an independent tester (a model) found. A file that is not empty had no lock when the command started. Then the command and a process outside both lock it, and one lets go before the next check. Neither waits.
If the outsider changes any covered file, the command still fails. So this matters only where a data file serves as the lock for something else.

**Cause.** The kernel reports no event for a lock, so locks can only be polled. In mid-run only this machine's are seen.

**What was done.** Nothing is mounted for a command whose words or scripts have `flock` or `lockf`. That leaves a program's own calls.
[A warden that answers such calls for the master](../warden.md#what-failed) was built (d4bb5b76). It passed the test, and gave wrong answers to any program with a signal handler. These were weighed, and not built:
- To hold a lock on each copy would stop the command's own until the master's had been taken for it. But HDF5 tries for a lock at each open, and fails if it must wait.
- To hold one on each master would shut out other users for the whole run.

**Test.** `test_a_lock_that_is_taken_in_mid_run_keeps_a_program_out_at_once`, whose unforeseen case is expected to fail.

**Cost.** Those commands read the master copies, whatever they lock.
