# A signal to the process group of `plasmid run` reaches the command twice

Status: fixed.

**Who found it.** An independent tester (a model), in 9 of 9 runs.

**How it shows.** After `kill %1` or `killpg`, a tool that cleans up at a first signal and quits at a second quits at once.

**Cause.** The command is in the run's group, so it gets the signal itself. The run gets it too, and passes it on. The kernel says whether a signal came from a terminal, but not whether a process sent it to a group.

**What was tried.** These were weighed at first:
- A group of the command's own would lose the terminal's input and a SIGSTOP to the job.
- A further process in the group could tell whether it has had the signal too. But a kill by name reaches that one and the run, and not the command, which would then get no signal at all. A lost SIGTERM is worse than a second one.

**Fix.** The second of those, with an answer to its objection. A witness in the group keeps all signals blocked, and the run asks it who has sent it this one. A kill by name or by parent also reaches the guard, which has the same name and parent, but is in a session of its own.
So the run holds a signal back only if the witness has it from the same sender and the guard has none pending. The kernel signals a group's youngest member first, so the witness has its signal before the run wakes. In any doubt the signal is passed on.
A kill of a whole cgroup reaches the guard too, so that one still arrives twice.

**Test.** `test_a_signal_to_the_whole_group_arrives_once`, `test_signals_to_the_group_and_to_the_run_alone_each_arrive_once`, `test_a_signal_to_all_of_the_runs_own_processes_is_not_taken_for_the_groups`.

**Cost.** One more fork for each run.
