# A generator's scope freed its consumer's objects if a context manager had taken its first item

Status: fixed.

**How it showed.** An independent tester of the clients wrote a `@contextmanager` that reads a header with `next()` from a generator, which yields inside a scope. What the consumer then put outside any scope was freed with that scope (7b).

**Cause.** [A scope that a generator enters](client-scopes-of-others.md) covers only that generator, unless it is entering a `with` block. Every generator directly below any `__enter__` was taken for such a one.

**Fix.** Only the generator that `contextlib` itself resumes counts, with those that it delegates to by `yield from`.
A second tester then peeked with `yield from islice(rest, 1)`. An iterator that is written in C has no frame, so the generator behind it looked like a delegate. The scope now checks that guess at each put, by the `gi_yieldfrom` of the suspended manager.

**Test.** `test_a_generator_that_a_context_manager_reads_keeps_its_scope_to_itself`. `test_a_context_manager_may_delegate_to_a_generator_with_a_scope` has the other side.

**Cost.** A hand-written `__enter__` that steps a generator to enter a scope no longer covers its block, whose objects then last until the connection closes. That is the smaller harm.

A third tester found that what such a generator put later went to a newer scope of its consumer, which freed it. The scope is now also found from the generator's own frame: `test_a_generator_that_was_peeked_at_still_puts_in_its_own_scope`.

A fourth found the same for a second peek, and that the scope kept a dropped generator alive through the manager's frame. Delegates are now looked up too, and the manager is held weakly: `test_a_generator_that_is_peeked_at_twice_keeps_its_objects_until_it_is_dropped`.
A fifth had the generator put through a delegate of its own, so every frame between is now looked up: `test_a_peeked_generator_keeps_what_its_own_delegate_puts`.
