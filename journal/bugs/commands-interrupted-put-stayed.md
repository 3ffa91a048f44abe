# A signal while `plasmid put` cleaned up left its dataset saved, with no name printed

Status: fixed.

**How it showed.** An independent tester of operations found it. Ctrl-C or SIGTERM came while `plasmid put -` was removing a large spool.

**Cause.** Only a failure to print the name freed the dataset, and SIGTERM had no handler.

**Fix.** Any exception after the put frees it, and SIGTERM and SIGHUP raise one. The name is printed before the spool is removed.

**Test.** `test_a_put_that_gets_a_signal_as_it_cleans_up_is_saved_only_if_it_gave_its_name`.

**Cost.** None. `kill -9` between the node's answer and the printing still leaves the dataset, which `plasmid ls` shows.

**Review.** Another tester signalled 61 puts of a stream, and none left a dataset.
