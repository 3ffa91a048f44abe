# A signal while `plasmid run` saved its outputs left some of them saved and unnamed

Status: fixed.
Reproducer: `datasets_terminated_run_saves_some_outputs`

**How it showed.** After SIGTERM between two puts, the first output stayed as a primary whose name nobody had.

**Cause.** Only SIGINT unwound the stack.

**Fix.** A child in a process group of its own saves the outputs. Every fatal signal is passed to it, the runner's death is one more, and each makes
it free what it has saved.

**Test.** `test_a_signal_between_two_outputs_leaves_neither`.

**Cost.** One fork. A SIGKILL of that child itself, as when a whole cgroup is killed, still cannot be undone: `plasmid ls` shows what it had saved.

**Review.** An independent review read the handling of signals, and found nothing beyond the case under Cost.
