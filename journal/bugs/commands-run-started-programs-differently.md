# `plasmid run` did not start a command as its caller would have

Status: fixed.

**Who found it.** These were a model's leads, and the tests below showed each.

**How it showed.** A script with no `#!` gave 126, or a namesake later in `$PATH` ran in its place. A SIGPIPE, SIGXFSZ or SIGCHLD that the caller ignored was no longer ignored, so a writer died where it would have had `EPIPE`. And the command had `PLASMID_BINARY` in its environment.

**Cause.** Python's `execvpe` passes over a file that the kernel cannot run. Python ignores the first two signals as it starts, so the runner could only guess what they had been. The native program set the variable for all of its commands.

**Fix.** The runner gives such a file to `sh`, unless its first line has a zero byte, which is a shell's test for a binary. The native program tells it which of those signals were ignored, in a variable that it takes away again. It passes on the caller's other entries as they are.

**Test.** `test_a_script_needs_no_first_line_that_names_its_shell`, `test_a_command_ignores_the_signals_that_its_caller_does`, `test_a_command_gets_no_variable_but_its_callers_and_its_paths`.

**Cost.** None. `python -m plasmid run` still resets the first two signals. In a user namespace, a command still gets `PLASMID_SOCKET_ID` if the node is another user's.
