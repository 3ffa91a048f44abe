# Pushes to other nodes kept a throttled worker waiting

Status: fixed.

**How it showed.** By reading, and then in a unit test. A worker with 128 MiB of pushes queued for a full node should get `StoreFull` from its next `push` after `--full-timeout`. It waited for as long as any other worker's pushes to any node kept ending.

**Cause.** The node kept one time for the last push that had ended, and every throttled worker took that as its own progress.

**Fix.** That time is kept for each destination. A worker's wait is renewed only by the queues that its pushes are in, or by the long queue that it is waiting to join.

**Test.** `ThrottledWorker.IsNotKeptWaitingByPushesToAnotherNode`, and `ThrottledWorker.WaitsItsTurnBehindPushesThatEnd` for the other side.

**Cost.** None.

**Review.** An independent review found nothing by reading. The simulator catches the planted bugs `throttle-waits-for-good` and `throttle-lets-all-through`.
