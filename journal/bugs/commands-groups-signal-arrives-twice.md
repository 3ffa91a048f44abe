# A signal to the process group of `plasmid run` reaches the command twice

Status: open.

**Who found it.** An independent tester (a model), in 9 of 9 runs.

**How it shows.** After `kill %1` or `killpg`, a tool that cleans up at a first signal and quits at a second quits at once.

**Cause.** The command is in the run's group, so it gets the signal itself. The run gets it too, and passes it on. The kernel says whether a signal came from a terminal, but not whether a process sent it to a group.

**What was tried.** Nothing was built. These were weighed:
- A group of the command's own would lose the terminal's input and a SIGSTOP to the job.
- A further process in the group could tell whether it has had the signal too. But a kill by name reaches that one and the run, and not the command, which would then get no signal at all. A lost SIGTERM is worse than a second one.

**Test.** `test_a_signal_to_the_whole_group_arrives_once`, expected to fail.
