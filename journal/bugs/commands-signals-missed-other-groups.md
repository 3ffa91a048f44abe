# Ctrl-C and `kill -9` of its group missed a command of `plasmid run` that had a group of its own

Status: fixed.
Reproducer: `datasets_killed_group_leaves_processes`, `node_run_drops_ctrl_c_for_a_command_in_its_own_group`

**How it showed.** Under `timeout`, a tool ignored Ctrl-C, and outlived `kill -9` of the group while its dataset counted as unused.

**Cause.** The runner assumed that the command had had whatever the terminal sent. The guard, which kills the descendants, was in the runner's group
and died with it.

**Fix.** The guard moves to a session of its own before the command starts. The runner signals the command itself, and passes a terminal's signals,
Ctrl-Z too, to the command's group if that is not its own.

**Test.** `test_kill_9_of_the_group_ends_processes_in_other_groups`, `test_ctrl_c_reaches_a_command_in_a_group_of_its_own`.

**Cost.** None.

**Review.** An independent review read the guard and the relay of signals, and found nothing.
