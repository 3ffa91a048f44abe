# An asyncio write still held its buffers after it had ended

Status: fixed.

**How it showed.** An independent tester of the clients closed an `mmap` straight after `await store.put(view)`. That raised `BufferError` after 2 to 8% of the puts that succeeded, and in place of every `Timeout` (I1).

**Cause.** The pool's thread woke the task while its frames still had the call's arguments, and an error's traceback kept them too. A cancelled write was stopped in the background, while its task went on.

**Fix.** The arguments are let go before the task is woken. A write that is cancelled or fails waits until its thread has released the buffers, though not for its objects to be freed. A write of `bytes` alone does not wait.

**Test.** `test_a_write_lets_go_of_its_buffers_before_it_ends`.

**Cost.** Such a cancellation or `Timeout` comes up to 250 ms later, or after the object that is being copied, as in a blocking call.

**What was left alone.** A write that is still pickling or iterating is waited for only 50 ms, since that is the program's own code and may be waiting for the task.
