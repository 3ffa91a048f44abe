# `plasmid put -` freed a dataset whose name it had printed

Status: fixed.

**How it showed.** An independent tester (a model) found it. The caller read the name, and ended the process while it was removing its spool. The name then gave `ObjectFreed`.

**Cause.** Any exception freed the put, also after the printing. [The same fix for `plasmid run`](commands-late-signal-freed-named-outputs.md) had left `put` alone on purpose, since its status told of the free. But a caller that has the name may never look at that.

**Fix.** Signals are blocked from the write of the name on, and nothing frees the put after it.

**Test.** `test_a_put_that_gets_a_signal_as_it_cleans_up_is_saved_only_if_it_gave_its_name`.

**Cost.** A signal during the cleaning up has no effect.
