# A program died of SIGSEGV at exit if the collector ran a finalizer inside a daemon thread's call

Status: fixed.

**How it showed.** One process that had used the client was seen to die of SIGSEGV as it exited, and left no trace. Random programs that exit with daemon threads, event loops, views, scopes and forks then gave four kinds of crash: this one, [an abort](client-late-finalizer-aborted-the-exit.md), and a SIGSEGV [in the collector](client-collected-put-value-crashed.md) and [in a new thread](client-thread-started-across-the-exit.md). Which of them the first sighting was, if any, cannot be told.

**Cause.** An exiting interpreter ends a daemon thread by unwinding its stack, which ran the bindings' destructors without the GIL. [The first fix](client-exit-in-a-daemon-thread.md) guarded the places that call Python code. But in Python 3.11 any allocation, such as that of a `memoryview`, can start the collector, and a finalizer can let go of the GIL.

**Fix.** The module has a personality routine of its own, which the unwinder consults before it runs any destructor. During an exit it parks the thread. That covers every frame of the module, nanobind's too, so the guards have gone. See `python/bindings/interpreter.cc`.

A string that the opening of a path reads is also no longer destroyed at exit. That was found by reading, and has no test.

**Test.** `test_exit_is_clean_while_the_collector_runs_a_finalizer_in_a_daemon_threads_call`.

**Cost.** The module needs a linker that has `--wrap`.

**Wrong guesses.** Pausing the collector in each binding would miss nanobind's conversions, and the finalizers that a last reference runs.
