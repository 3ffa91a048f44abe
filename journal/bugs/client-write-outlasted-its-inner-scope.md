# An asyncio write that outlasted an inner scope escaped the enclosing one too

Status: fixed.

**How it showed.** An independent tester of the clients began a put in an inner scope, which ended normally, and awaited it in the enclosing scope. The object outlived both (7b).

**Cause.** A write noted only its innermost scope, and went to none once that had ended.

**Fix.** A scope that ends normally stays linked to the nearest open one around it, which gets its unfinished writes. If an exception ends that one, they are [cancelled](client-failed-scope-left-unfinished-writes.md) like its own.

**Test.** `test_a_write_that_outlasts_its_scope_passes_to_the_enclosing_one`.

**Cost.** None.
