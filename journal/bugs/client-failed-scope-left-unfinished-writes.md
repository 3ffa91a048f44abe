# A scope that a `gather`'s first error ended kept the other puts' objects

Status: fixed.

**How it showed.** An independent tester of the clients gathered 33 puts in an `async` scope, and one raised `StoreFull`. Between 10 and 28 objects outlived the scope, and nobody had their refs (7b).

**Cause.** `gather` raises at once and lets its other calls run on. A write that ended after its scope went to no scope.

**Fix.** A write whose scope an exception has ended raises `Cancelled`, and is undone like any cancelled write. Detached writes are exempt, as from every scope.

**Test.** `test_a_scope_that_an_exception_ends_undoes_its_unfinished_writes`.

**Cost.** A program that awaits such a write after catching the exception gets `Cancelled` instead of a ref.

**What was left alone.** After a scope's normal end its unfinished writes still give their refs, since the program has chosen to await them later.

**Review.** A second tester found that puts inside `AsyncStore.run` still outlived the scope. They now free their objects and raise `Cancelled` too: `test_a_failed_scope_undoes_the_puts_of_a_call_that_it_runs`.
