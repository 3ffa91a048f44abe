# `plasmid run` saved an output that a descendant of the command was still writing

Status: fixed.
Reproducer: `datasets_run_saves_an_output_that_is_still_being_written`

**How it showed.** With `tee >(sort >{OUT})`, the dataset had 0 bytes and the status was 0.

**Cause.** The guard returned as soon as the command itself had ended.

**Fix.** If there are outputs, the guard waits for all the orphans that it has adopted, and says so after 5 s. A fatal signal during that wait kills
them, and nothing is saved. The status is still the command's alone, as in a shell.

**Test.** `test_an_output_is_saved_only_once_the_commands_descendants_have_ended`, `test_a_signal_ends_the_wait_for_descendants_and_saves_nothing`.

**Cost.** A command that has outputs and leaves a daemon behind waits for that daemon.

**Wrong guesses.** Waiting only for processes that have an output open misses a sort that opens its output last.

**Review.** By reading, an independent review weighed a limit on the wait for daemons, and a status that counts the descendants. It kept neither: a
slow writer cannot be told from a daemon, nor a helper that a script has killed from one that failed.

**Second review.** Another kept the wait too. Any limit must either save an output that may be unfinished, or fail a run that is only slow. The wait is for the user's own processes, as a shell's is for a pipe's
writers. After 5 s the run names them, and any fatal signal ends it.
