# A split task returned a result that was already lost

Status: fixed.

**Who found it.** An independent tester (a model).

**How it showed.** In a job with one copy, a task yielded a result, its node crashed and came back, and the task succeeded. The runtime did not run it again, and a later stage got `ObjectLost`.

**Cause.** Each result is saved as it comes, on whatever connection works by then, and the earlier ones were never looked at again.

**Fix.** A task that has saved in several steps reads the first byte of each earlier result before it returns. To fail at every new connection instead would fail sound tasks in a rolling restart, and would miss the loss of another node.

**Test.** `test_a_split_task_returns_no_result_that_is_lost`.

**Cost.** One more call for such a task. A task whose results take one batch makes none.
