# `plasmid run` saved an output without the files that a cleaner had removed from a linked input

Status: fixed.

**How it showed.** By reading, and then in a test. An output linked to a directory of an input. A cleaner of `/dev/shm` removed a file there after the command had ended, while the run was yet to put that output. The run exited with 0, and the dataset lacked the file.

**Cause.** The run checked its inputs only when the command ended, but a put follows links and reads them later.

**Fix.** It checks the linked inputs again after the puts and before it gives the names, and after it has [copied files out of them](commands-linked-input-was-evicted.md).

**Test.** `test_nothing_is_saved_of_a_linked_input_that_is_cleaned_after_the_command`.

**Cost.** One more `lstat` for each file of a linked input. The run fails even if the cleaner took only files that no output links to.
