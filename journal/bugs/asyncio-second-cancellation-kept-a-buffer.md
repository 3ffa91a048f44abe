# A write that was cancelled twice ended while it had its buffer

Status: fixed.

**Who found it.** An independent tester (a model).

**How it showed.** A put inside `with mmap.mmap(...)` raised `BufferError` in place of its cancellation, when a timeout and a task group's failure came together.

**Cause.** A cancelled write waited for its call's end only once, and a further cancellation broke that wait.

**Fix.** It waits through any number of them.

**Test.** `test_a_write_lets_go_of_its_buffers_however_often_it_is_cancelled`.

**Cost.** None.
