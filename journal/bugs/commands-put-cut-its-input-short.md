# `plasmid put -` took a pause in a non-blocking input for its end

Status: fixed.
Reproducer: `datasets_put_of_stdin_is_cut_short`

**How it showed.** The command saved the bytes before the pause, printed a name and exited with 0.

**Cause.** Python's `read` gives None when a non-blocking stream has nothing yet. The same mistake made `plasmid get` fail on a full non-blocking
pipe, and with standard output closed, `put` printed its name nowhere and exited with 0.

**Fix.** The commands read and write descriptors through `commands/files.py`, which waits until they are ready and refuses a closed stream.

**Test.** `test_a_pause_in_a_non_blocking_input_is_not_its_end`, `test_a_get_waits_for_a_non_blocking_output`,
`test_a_put_that_cannot_print_its_name_fails_and_saves_nothing`.

**Cost.** None.

**Review.** By reading, an independent review found no other short read or write, but that [errors at the close of standard output went
unseen](commands-descriptors-name-wiped-a-log.md).
