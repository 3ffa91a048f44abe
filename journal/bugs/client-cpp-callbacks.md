# A callback of one call, or a cancelled thread, hung the whole C++ client

Status: fixed.
Reproducer: `client_cpp_callback_hangs_the_whole_client`

**How it showed.** Later calls blocked for ever or blamed a healthy node, and other nodes took the owner for dead. Also, `Wait::ready` ran once for each wait that had timed out, and a timeout of `nanoseconds::min()` overflowed.

**Cause.** `ready` was destroyed under the session's lock, which the destructor of what it had captured took again. A caller that left by unwinding stayed registered as the socket's reader.

**Fix.** The session's thread destroys spent callbacks, without the lock, and may even drop the last handle. A guard gives up the reader's role on any way out. Cancellation is disabled while the lock is held, and in `close()`. An exception from `ready` is ignored. A later `ready` replaces an earlier one, and [on a `Push`](client-ready-of-a-push.md) that of the same waiter. A negative timeout counts as zero.

**Test.** `test_no_use_of_a_cpp_wait_harms_the_client`.

**Cost.** What a callback has captured is released up to 1 ms later.

**Review.** An independent review read the session's locking, and ran `client_stress` and the tests of threads three times under ThreadSanitizer. It found nothing.
