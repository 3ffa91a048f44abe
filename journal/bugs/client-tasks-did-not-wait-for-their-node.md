# Tasks did not wait 30 s for their node

Status: fixed.

**Who found it.** An independent tester (a model).

**How it showed.** A worker's first task failed at once during a rolling restart. A pause of 13 s failed a task, though one of 25 s did not. Eight threads waited for a dead node in turn, for four minutes in all. A split task waited twice.

**Cause.** A task guessed whether to wait: from the socket's file, which a clean stop removes, and from whether its node answered after the failure. It waited under the process's lock.

**Fix.** Any `NodeUnreachable` is tried again until 30 s after the first, and no lock is held meanwhile.

**Test.** In `tests/cluster/runtimes/test_tasks.py`: `test_first_tasks_wait_together_for_a_node_that_has_removed_its_socket`, `test_a_task_outlasts_a_pause_that_ends_just_after_its_call_has_failed`, `test_a_split_task_waits_only_once_for_a_dead_node`.

**Cost.** A mistyped `PLASMID_SOCKET`, or a lack of nodes for a second copy, fails a task 30 s later.
