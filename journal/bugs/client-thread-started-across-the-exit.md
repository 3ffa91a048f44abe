# A program that used `asyncio` calls could crash or hang at its exit

Status: fixed.

**How it showed.** In [a stress of exits](client-collector-in-a-daemon-thread-crashed-the-exit.md), about one in 300 runs of a program with event loops on daemon threads died of SIGSEGV, in `_PyThreadState_SetCurrent` on a new thread. Reading then found a hang: a program that had closed its loop over an unfinished `put` never exited.

**Cause.** An `AsyncStore` starts its threads on demand. Debian 12's Python frees the state of a thread that has been created but has yet to run, and the thread then uses it. And a finalizer of the abandoned task started a thread to undo the write. That thread could never run, so `Thread.start` never returned.

**Fix.** After the last `atexit` function, the exit waits for the starts that are under way, and a daemon thread that wants another stops there. A finalizer undoes its write on its own thread. See `python/plasmid/threads.py`.

A thread that the program itself starts from a daemon thread can still crash that Python.

**Test.** `test_the_exit_cuts_off_no_thread_that_an_async_store_is_starting` and `test_a_program_exits_though_it_has_abandoned_a_write_that_has_ended`.

**Cost.** None.

**Wrong guesses.** To refuse threads from an ordinary `atexit` function on would fail the calls of those that run after it.
