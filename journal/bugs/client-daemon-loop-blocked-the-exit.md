# A program never exited if an event loop on a daemon thread kept using an `AsyncStore`

Status: fixed.

**How it showed.** An independent tester of the clients had a background loop put an object every 10 ms. Eleven seconds after the main thread had returned, the process was still putting (A1, I1).

**Cause.** The pools' threads are no daemons, so that an exit lets a cancelled write be undone. They ended only after 50 ms without work, and the interpreter waits for them.

**Fix.** Once the main thread has ended, a daemon thread's calls go to daemon threads, and the others end after the call that they are making.

**Test.** `test_only_a_loop_that_is_no_daemon_outlasts_the_main_thread`.

**Cost.** None. The exit cuts off such a call, as it does a daemon thread's blocking one.

**Wrong guesses.** To refuse calls after the main thread's end, as `concurrent.futures` does, would fail a loop on a thread that is no daemon.
