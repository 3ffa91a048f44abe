# Scopes freed what another task or thread had put

Status: fixed.

**Who found it.** An independent tester (a model).

**How it showed.** A task handed `store.put(result)` to a helper that awaited it inside a scope of its own, and got back a freed ref. Two threads read one generator, and the first one's scope freed the batch that the second had kept.

**Cause.** An awaited write went to whichever scope was entered last. A generator's scope passed all that it kept to the scope of whoever ran its first step.

**Fix.** A write goes to the scope in which it was called. A generator's scope loses its enclosing one as soon as it puts, adds or keeps during a step from outside that. The first fix looked only at puts, and a second tester showed the loss with `scope.add`.

**Test.** `test_a_write_goes_to_the_scope_of_its_call_whatever_scope_awaits_it`, which replaces a test that demanded the first bug, and `test_what_a_generator_keeps_passes_only_to_a_scope_around_all_its_steps`.

**Cost.** No scope frees a write that was called before it was entered, or what a shared generator keeps.
