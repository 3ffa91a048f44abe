# `plasmid jobs --end LABEL` failed while any job could not be counted

**Who found it.** Independent testers (models).

**How it showed.** Behind one cut link the command ended no job by its label, which broke promise 11g, and could take `3 T` to say so. With a label of 16 hex digits, it ended nothing and exited with 0.

**Cause.** The command first calls `jobs()`, whose error did not carry the jobs that were found.

**Fix.** The error has them, and says whether only their counts are in doubt. The label is resolved only then, since another job with that label may have been made beyond a cut. Otherwise the command names the ids that it found.
An id that was not found is ended all the same, with status 1. No listing waits longer than `T` for an heir.

**Test.** `test_the_command_ends_a_job_by_its_label_though_it_cannot_be_counted` and `test_nothing_that_is_made_beyond_a_cut_is_left_out_in_silence`.
