# `--names /dev/stdout` wiped the log that standard output went to

Status: fixed.

**How it showed.** In an independent review, a job's log lost all that the command and the steps before it had printed. `plasmid get -o /dev/stdin`
replaced the file that it had been given to read.

**Cause.** A name of a descriptor was opened anew, and truncated.

**Fix.** The command writes to a duplicate of that descriptor, and refuses one that it did not inherit. Standard streams are duplicated too, so that
an error which a network filesystem reports only at `close` is seen; no test shows that part.

**Test.** `test_names_on_standard_output_are_added_to_a_log_and_do_not_wipe_it`, `test_a_get_writes_to_no_descriptor_that_it_was_not_given_for_writing`.

**Cost.** None.
