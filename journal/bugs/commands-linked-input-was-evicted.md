# `plasmid run` saved nothing if one output linked to an input whose room another needed

Status: fixed.

**How it showed.** An independent tester of operations found it. In a store of 64 MiB, a command read 40 MiB, wrote 30 MiB, and linked to one small file of its input. The run failed with "No such file or directory" if the link came
after the large output, or lay in one directory with it. So did a run with a link to the directory that has the input, if the output needed that room.

**Cause.** [After a `StoreFull`](commands-inputs-went-before-outputs-were-saved.md), the run closed its linked inputs and put the outputs again. The put that needed the room evicted the input, and the link then dangled.
A link to a directory above an input did not count as a link to the input.

**Fix.** No put reads an input that has been closed. Before the run closes them, it makes a mirror of each output that links to one, in `$TMPDIR` or `/var/tmp`. The mirror has copies of the inputs' files and links to all others, and is put under the output's name and label.
A link to a directory above an input counts too.

**Test.** `test_a_link_to_an_input_is_saved_with_an_output_that_needs_its_room`, `test_an_output_may_link_to_the_directory_that_an_input_is_in`, `test_a_run_that_cannot_copy_a_linked_input_says_so`.

**Cost.** When outputs need a linked input's room, the linked files are written to disk once. If `$TMPDIR` cannot take them, the run fails and says so, where a lucky order of outputs once succeeded.

**Wrong guesses.** Putting the linked outputs first does not help one directory that has both the link and the large file.
