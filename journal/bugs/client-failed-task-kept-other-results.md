# After one task failed, a driver kept the other results

Status: fixed.

**Who found it.** An independent tester (a model).

**How it showed.** A program skipped each cohort that had a failed task, and dropped its handles. After a few cohorts, healthy tasks raised `StoreFull`.

**Cause.** A handle raised the very error that its future keeps. The traceback then held the callers' frames, and so the handles, in a cycle that only the collector ends.

**Fix.** A handle raises a copy, with the same class, attributes, cause and traceback.

**Test.** In `tests/cluster/runtimes/test_tasks.py`: `test_a_tasks_error_keeps_no_other_result`.

**Cost.** The error is not the same object that the task raised.
