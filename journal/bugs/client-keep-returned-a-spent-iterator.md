# `Scope.keep` of an iterator returned it exhausted

Status: fixed.

**How it showed.** An independent tester of the clients wrote `list(scope.keep(map(store.put, chunks)))` and got an empty list, with no error. The objects were spared, and nobody had their refs.

**Cause.** `keep` read its argument to the end and returned that same object.

**Fix.** An iterable with no length is read into a list, which is returned.

**Test.** `test_keep_returns_the_refs_of_an_iterator`.

**Cost.** None.
