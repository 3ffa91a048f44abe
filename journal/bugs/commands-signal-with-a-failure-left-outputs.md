# A signal just before a later output failed left the earlier outputs of `plasmid run` saved

Status: fixed.

**How it showed.** An independent tester of operations found it. A fatal signal came in the last 250 ms before the second output got `StoreFull`. The first output stayed, with no name given, in 5 to 12 of 25 runs.
By reading, we also found that a signal which came while a first try was being undone was lost, so the second try went on and saved the outputs.

**Cause.** A waiting put runs Python's signal handlers only now and then, so it could raise with a handler pending. That handler then raised at the start of the code that frees the outputs.
And the runner forgot a signal once it had passed it to the process that saves, which by then had blocked its signals.

**Fix.** The handler raises only once. Signals are now blocked inside the block whose exceptions free the outputs, so that one exception cannot come later. A signal that the runner has passed on also stays pending in the runner.

**Test.** `test_a_signal_that_comes_with_a_failure_leaves_no_output`, `test_a_signal_while_the_first_try_is_undone_stops_the_second`.

**Cost.** None.
