# `plasmid run` reported success for a command whose inputs had been cleaned away

Status: fixed.

**How it showed.** A cleaner removed the node's directory of datasets while a command ran. The command found nothing there, or [another user's files](node-path-after-cleaning.md). If it exited with 0, its outputs were saved.

**Cause.** Nothing looked at the inputs after the command had started.

**Fix.** `plasmid run` keeps that directory open, and checks at the end that the name still leads to it. A directory that was removed cannot come back, so an intruder cannot hide by leaving. If it has gone, the run says so, saves nothing, and exits with 125 unless the command has failed already.

**Test.** `test_a_command_whose_input_was_cleaned_away_saves_nothing`.

**Cost.** A command that had read all that it needed before the cleaning fails too, since that cannot be known.

**Review.** An independent review found that [the loss of only some files](commands-half-cleaned-input.md) went unseen.
