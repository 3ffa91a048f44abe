# A job became an orphan though its driver had connected again

Status: fixed.

**Who found it.** An independent tester (a model).

**How it showed.** The driver's node restarted. The driver connected again, put into its job, and waited for longer than `--orphan-time`, polling `refs`. Another user's large put then took the room of all its results.

**Cause.** Only the connection that had made the job counted as its driver, and `refs` was no use.

**Fix.** `refs` is a use. On the node where the job was made, a later connection that uses the job keeps it in use until it closes.

**What was not done.** To count every connection that has put into the job would let one idle worker of a pool keep a vanished driver's objects for good. A connection that never names the job cannot be told from any other.

**Test.** `test_a_driver_that_has_connected_again_keeps_its_job`.

**Cost.** After a restart of that node, any worker there that has used the job keeps it from being an orphan while it is connected. So does a program that polls `refs`, on any node.
