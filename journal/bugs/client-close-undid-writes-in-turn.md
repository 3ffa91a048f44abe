# close() took a timeout for each unfinished detached write

Status: fixed.

**How it showed.** Since it [undoes such writes](client-cancelled-async-put.md), `close()` took 8 timeouts for 10 puts on a frozen node. It took 12.8 s for 100 scatters to a frozen node, with its own node healthy.

**Cause.** It cancelled one write and waited for it before it cancelled the next. The undoing also queued behind other calls.

**Fix.** It cancels all, and then waits. The undoing has a pool of its own, in which nothing takes turns.

**Test.** `test_close_undoes_all_detached_writes_together`.

**Cost.** A thread for each write that is being undone. [Since then](client-close-in-a-handler-hung.md), `close()` needs none.

**Review.** An independent review closed 40 stores at random moments of 300 detached writes each, some cancelled, and from two threads at once. Nothing was left or hung.
