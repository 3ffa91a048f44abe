# The views of a child that ran no fork handlers turned into other objects' bytes

Status: fixed.

**How it showed.** A child made by `_Fork` or a bare `clone` read another object's bytes in a view that it had inherited, with no error, once its parent had released that view or closed its store.

**Cause.** The [loan](client-forked-childs-views.md) was made in a `pthread_atfork` handler, which such a fork does not run.

**Fix.** The token of the next loan is always mapped, so every child inherits it. No pin is released without asking whether the process has forked: any fork write-protects the parent's private pages, so a write to one page that is kept for this is then counted as a fault (`ForkAlarm`). The token says whether a child really has it, so a fault with another cause does no harm. Where faults are not counted, the token is asked each time.

**Test.** `test_a_child_that_ran_no_fork_handlers_keeps_its_views_bytes`, `test_a_child_that_ran_no_fork_handlers_pins_no_later_view`.

**Cost.** Two `getrusage` calls for each reply that gives views, and for each batch of views that end. One descriptor and two pages for each connection. Such a child keeps its loan until it ends or runs another program.

**Wrong guesses.** Hiding the store from such a child with `MADV_DONTFORK` would crash it, or let it read whatever it maps there later.

**Review.** An independent review had six threads on two connections `fork`, `_Fork`, and run programs while they dropped and freed views, and killed, stopped or froze the node or closed the connections meanwhile. No child saw a wrong byte, and the store emptied. The run was clean under ASan, and without `_Fork` under TSan. It found one older case, [a fork with no descriptor to spare](client-fork-without-a-descriptor.md).
