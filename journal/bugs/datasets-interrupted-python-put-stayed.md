# `datasets.put` raised `KeyboardInterrupt`, and left its dataset

Status: fixed.

**How it showed.** An independent tester of operations found it. Ctrl-C came during the last 50 to 250 ms of a put. The dataset stayed, and nobody had its name, in 7 of 31 puts that raised.

**Cause.** The native call succeeded before its next look at signals. The handler then raised, and the result was dropped.

**Fix.** As for objects, the binding runs the handlers after a put has succeeded, and frees the dataset if one raises.

**Test.** `test_a_put_that_succeeds_before_it_has_noticed_a_signal_leaves_nothing`.

**Cost.** Such a Ctrl-C waits up to 0.5 s for the free. A signal in the microseconds between the binding's return and the caller's assignment still loses the name, as with any Python function's result.
