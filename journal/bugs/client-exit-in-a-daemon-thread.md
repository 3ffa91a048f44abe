# A program died of SIGSEGV at exit if a daemon thread was passing a generator to a store

Status: fixed.
Reproducer: `client_exit_segfaults_in_a_daemon_thread`

**How it showed.** The exit status was -11 after the main thread had ended well.

**Cause.** An exiting interpreter ends a daemon thread by unwinding its stack when it asks for the GIL. That ran the bindings' destructors without the GIL.

**Fix.** Where the bindings run Python code (iterating, buffers, paths, making an error, `Ticket.run`), they caught the unwinding and parked the thread, as they already did after a blocking call.

**Test.** `test_exit_is_clean_while_a_daemon_thread_works_out_an_argument`.

**Cost.** A list of refs is copied into a tuple first.

**Review.** An independent review, by reading, found nothing new. A finalizer that the collector runs inside a binding was not covered, and [a later fix](client-collector-in-a-daemon-thread-crashed-the-exit.md) replaced this one.
