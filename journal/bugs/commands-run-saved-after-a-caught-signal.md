# `plasmid run` saved half an output if the command caught SIGTERM

Status: fixed.

**How it showed.** An independent tester (a model) found it. The tool closed its file and exited with 0, and the partial output was saved and named.

**Cause.** The signal was passed on and forgotten.

**Fix.** After any signal that would have ended `plasmid run`, it saves nothing, says so, and ends by that signal.

**Test.** `test_a_command_that_stops_gracefully_at_a_signal_saves_nothing`.

**Cost.** SIGUSR1 counts too, since schedulers use it to ask for a checkpoint. A signal that only asks for progress must go to the tool itself.
