# A cancelled `end_job` left the job if its store then closed

Status: fixed.

**Who found it.** An independent tester (a model).

**How it showed.** A `TaskGroup` cancelled a task that was ending a detached job. The job stayed for good.

**Cause.** The call was left to the queue's thread, which had not sent it when the connection closed or the queue was destroyed.

**Fix.** A cancelled `end_job` sends the end itself, without waiting. `close()` waits for the queued call.

**Test.** `test_a_cancelled_end_job_outlasts_its_store`.

**Cost.** Such a `close()` can take as long as `end_job`.
