# Wait::ready on a Push was called once for each wait that had timed out

Status: fixed.

**How it showed.** A C++ caller that polled a push three times had its callback called three times, and the callbacks piled up until the push ended.

**Cause.** Several callers may wait for one push, and the client could not tell a second caller from a second wait. So it kept every callback.

**Fix.** A waiter is one copy of the handle on one thread. Its later callback replaces its earlier one.

**Test.** The case `push_ready_once` of `test_no_use_of_a_cpp_wait_harms_the_client`.

**Cost.** Two callers on one thread that each want a callback must each wait on a copy of the `Push`.

**Review.** An independent review saw the test fail without the fix, and otherwise only read the code.
