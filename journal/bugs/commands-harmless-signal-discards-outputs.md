# A signal that only asks for progress costs a run its outputs

Status: has no fix, and is now a documented rule with an option. An independent tester (a model) has checked the argument.

**Who found it.** An independent tester (a model).

**How it shows.** `plasmid run` passes SIGUSR1 on to a script, which prints its progress and later finishes. The run saves no output, and dies by that signal.

**Cause.** It is the price of [saving nothing after a caught signal](commands-run-saved-after-a-caught-signal.md). Slurm's `--signal=USR1` can mean "stop early", and nothing tells the two uses apart.

**Fixed in part.** `dd`, with which it was found, and `xz` define the signal as a request for progress, so their outputs are saved: `test_dd_may_be_asked_for_its_progress`.

**Why no more is possible.** Take two programs that catch the signal, print a line, write for another minute and exit with 0. One has finished its work, and the other only its present batch. They make the same system calls, and 10g forbids saving the second's output. The run says at once that it will save nothing. A signal that is sent to the command itself does no harm.

**What was done.** Only the command's author knows which kind it is, so `--harmless-signal USR1` lets the author say. Without it the run still saves nothing, since the other default would save cut-off outputs.
We also weighed a grace period, after which a command that still runs counts as unharmed. A tool that finishes its present batch outlasts any such period.

**Test.** `test_a_signal_that_is_named_as_harmless_costs_no_output`. It replaces one that expected the same without the option, which contradicted `test_a_command_that_stops_gracefully_at_a_signal_saves_nothing`.
